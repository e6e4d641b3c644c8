# B135: of two credentials of one generation, the earlier keeps the later out

**How it showed.** It is what remains of B42. A name has two credentials of one generation, with unlike grants. The holder of the earlier dials first, and the device is still out of its group after 120 s.

**Cause.** Nothing in the two tells which is the later. Such pairs were issued before B42, and an authority that is restored from an old copy can still issue them.

**Fix.** Of two such, a node keeps the one that is granted more of the groups that it is in (L1). That costs nothing.
It leaves a node that is in a group which only the earlier grants. There the two are alike in all that it can see, so any rule that picks one fails with their roles exchanged. Only a link for each credential would serve both, and the tree, the directory and the rosters all find links by name.
Ordering the two by their runs, as twins are, was tried. The marked test then passed, but by the luck of its seed: the device got in 14 times of 20 if it came second, where it never had, and was put out 11 times of 20 if it came first, where it never was. That is no better, and was not kept.
New pairs come only from a copy that cannot tell that another has issued the name since. Taking every reissue's generation from the clock was built, and would end those, but not the pairs that exist. [B821](B821-replacement-born-revoked.md) says why it was not kept.
Revoking the name and issuing it again gives the device a later generation.

**Second fix.** [One key for a name](../one-key-for-a-name.md). Every node now refuses the same one of two keys, and that one says so. The first fix serves only two credentials of one key.

**Test.** `ReissueTest.ofTwoKeysOfOneGenerationOneIsRefusedAndSaysSo`.

**Found by** review.
