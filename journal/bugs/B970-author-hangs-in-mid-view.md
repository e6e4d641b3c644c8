# B970: an author whose disk hangs in mid-view was waited for

**How it showed.** A member had missed a brief message while its disk was full. It told its follower no later one for as long as their author's disk hung.

**Cause.** A member counts as hung only if its echo of the view is lacking, so this one is still asked for its listing (H6).

**Fix.** The author's other thread answers the poll without a listing, which every build already takes to mean that the disk cannot be read. It does so only while none of its live copies is on its way, since those need no disk. The answer counts only for the times that were asked about.

Marking the hang in the echo was the other choice, and was not built. That word lasts for 30 s after the disk is back, and knows nothing of live copies, so a short stall would let an urgent message overtake a bulk one.

*Cost:* a message that only the hung disk holds now comes after the later ones, as it already did if the disk hung before the view.

**Test.** `StoreFleetTest.aMemberWaitsForNoAuthorWhoseDiskHangsInMidView` and `whatOnlyAHungAuthorHoldsFollowsOnceItsDiskAnswers`.

**Found by.** The store's hunt, seed 32046.
