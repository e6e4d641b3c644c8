# B2746: an emptied disk missed a gap, although a witness of its first join was in reach

**Found by** the store's hunt (31001732), and traced by a model. It is the part of [B2257](B2257-state-from-before-a-first-join-hides-a-gap.md) that can be mended.

**How it showed.** A device that had lost its disk was told an author's later message, with no `may_have_belonged` for the earlier one that had left it out. The only member that knew of its first join had a failing disk.

**Cause.** The device dated its belonging from its new first view. Only a testimony would have shown otherwise, and that needs the witness's disk.

**Fix.** The peers' registers already say for how long they have known it (G18). A node whose disk shows no earlier join now asks that when it opens a group's store, and dates its belonging by the answer. Feeds that it had judged before the answer came are judged again.

**Cost.** One small frame each way on each link, at a device's first membership of a group with a store.

**Test.** `LeftOutTest.itIsIfThatWitnessIsInReach`, and that seed in `HuntTest`.
