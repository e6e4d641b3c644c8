# B2540: a TAK sender kept a marker that had lost to an expired change

**Found by** a model tester of the fixes to TAK and the page.

**How it showed.** While its node was down, a phone made a marker last a year. A later deletion elsewhere won, and expired before the node was back. That phone alone showed the marker for the year.

**Cause.** The time for which a client may show a uid counted only the versions that the server had shown. A change that waited in the outbox is on its sender's map too. So there was no deletion left to give.

**Fix.** A change that ends without winning raises that time to its own time left, and its sender is given a deletion if the winner is gone. Other clients may get a deletion that they do not need.

That time is also put under the uid's second key, so that a restarted server knows it. A sender that was warned is told that a later change has replaced its own, and no longer "has now been shared".

**Cost.** One more clearing in the store, if the losing change would outlast all that is known of its uid.

**Test.** `MirrorTest.aSenderWhoseChangeLosesToAnExpiredOneIsGivenADeletion`, and the four after it.
