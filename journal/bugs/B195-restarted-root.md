# B195: a root that had just restarted made a view of the first piece that found it

**How it showed.** With a node restarting every second, views of two or five were made although the rest of the group could be reached.

**Cause.** A root gathers newcomers until none has come for a moment, but for 1.2 s at most. A joiner counted that time from its own start, so if it had been alone for as long, it called as soon as anyone attached.

**Fix.** The time counts from the first that attaches. With B186, 40 runs at 150 ms had 2 such views in place of 9, and at 570 ms 13 in place of 58.
*Cost:* such a root's first view comes about 350 ms later, as any other merge does.

**Test.** `NobodyLeftOutTest.aRootThatHasJustJoinedGathersFirst`.

**Found by** review.
