# B1084: orphans kept going back to members that had left

**Found by** the survey of random networks, in seed 1284.

**How it showed.** Fourteen members left together at 550 ms, with the root and its heir among them. No leave was confirmed, and the key took 5.5 s.

**Cause.** A leaver's own word that it was absent only removed the offers that were in hand. Stale ones that came a moment later were taken, in place of the roll call under way. And the search by rank tried even those whom the view knew to have left.

**Fix.** `Offers` remembers that word until the next view, or until that node greets it again. The search asks it too (T4, T5). That key now takes 3.2 s. *Cost:* none.

**Test.** `ManyLeavesTest.norToOneThatHasSaidThatItIsAbsent`.
