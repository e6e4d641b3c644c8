# B970: an author whose disk hangs in mid-view is waited for (open)

**How it showed.** A member had missed a brief message while its disk was full. It told its follower no later one for as long as their author's disk hung.

**Cause.** A member counts as hung only if its echo of the view is lacking, so this one is still asked for its listing (H6).

**Fix.** None yet. The wait ends when that disk answers, or the view changes.

**Test.** `StoreFleetTest.aMemberWaitsForNoAuthorWhoseDiskHangsInMidView`, which is expected to fail.

**Found by.** The store's hunt, seed 32046.
