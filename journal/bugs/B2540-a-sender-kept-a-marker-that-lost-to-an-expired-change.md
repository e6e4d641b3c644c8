# B2540: a TAK sender kept a marker that had lost to an expired change

**Found by** a model tester of the fixes to TAK and the page.

**How it showed.** While its node was down, a phone made a marker last a year. A later deletion elsewhere won, and expired before the node was back. That phone alone showed the marker for the year.

**Cause.** The time for which a client may show a uid counted only the versions that the server had shown. A change that waited in the outbox is on its sender's map too. So there was no deletion left to give.

**Fix.** A change that ends without winning raises that time to its own time left, and its sender is given a deletion if the winner is gone. Other clients may get a deletion that they do not need.

**Left.** That time is not stored, so a sender that stays away until the server has restarted misses the deletion. A sender that was warned is still told "has now been shared" of a change that lost.

**Test.** `MirrorTest.aSenderWhoseChangeLosesToAnExpiredOneIsGivenADeletion`, and the two after it.
