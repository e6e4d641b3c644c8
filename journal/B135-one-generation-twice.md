# B135: of two credentials of one generation, the earlier keeps the later out

**How it showed.** It is what remains of B42. A name has two credentials of one generation, with unlike grants. The holder of the earlier dials first, and the device is still out of its group after 120 s.

**Cause.** Nothing in the two tells which is the later. Such pairs were issued before B42, and an authority that is restored from an old copy can still issue them.

**Fix.** None in the node. Revoking the name and issuing it again gives the device a later generation.

**Test.** `ReissueTest.norIfBothAreOfOneGeneration`, expected to fail.

**Found by** review.
