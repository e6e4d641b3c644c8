# B2254: a conflict's mark vanished when its rival was buried

**Found by** the store's hunt, in seed 74011744.

**How it showed.** After a lost disk, two messages with one key stood as a conflict. The author replaced the later by a brief one, which expired before a member had it. That member then listed the older as current, with no mark.

**Cause.** A rival that a tombstone buried ceased to count, although what had replaced it knew no more of the older message.

**Fix.** A tombstone that is signed with a replacement names it, and that one takes the buried message's place in a conflict. *Cost:* ten more bytes a tombstone.

**Test.** `FinalFateTest.aConflictOutlastsARivalThatIsReplacedByAMessageWhichNeverComes`.
