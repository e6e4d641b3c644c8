# B520: issuing a device again abandoned its store

**How it showed.** Ana saved a message while ben was off, and was issued again. She had no store, and ben never got it.

**Cause.** `ca issue` makes a new key, and the store was sealed under the old one alone.

**Fix.** Half of a key from `ca issue` now follows from the authority's key, the name and its block of generations. Beside the store lies its secret, wrapped under that half. A revocation changes the block, so a stolen key opens nothing of its replacement's.

The authority's key now opens such a device's state directory, and the device's key has 128 bits that the authority cannot derive. A key from `ca request` keeps all 256.

No fix exists for a key that an earlier build or the device made, since nobody else knows anything of it. Nor does this one reach past a deputy, or a second reissue by a moved authority. `ca request --same-key` serves all those.

A tester broke the first form three times. The key files were not written again after a removal, and were overwritten if they had been unreadable. And the node crashed when it signed an addendum to its earlier key's feed, which it now leaves to a gap.

**Test.** `ReissueTest.aNewKeyOpensTheStoreUnlessItsNameWasRevoked`, and `CaTest.aDeviceIsIssuedAgainUnderTheKeyThatSealsItsStore`.

**Found by.** The tester of the operator's tools, a model.
