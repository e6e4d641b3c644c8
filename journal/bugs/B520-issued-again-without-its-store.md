# B520: issuing a device again abandoned its store

**How it showed.** Ana saved a message while ben was off, and was issued again. She had no store, and ben never got it.

**Cause.** `ca issue` makes a new key, and the store was sealed under the old one alone.

**Fix.** Half of a key from `ca issue` now follows from the authority's key, the name and its block of generations. Beside the store lies its secret, wrapped under that half. A revocation changes the block, so a stolen key opens nothing of its replacement's.

The authority's key now opens such a device's state directory, and the device's key has 128 bits that the authority cannot derive.

That left out the keys of earlier builds, of devices and of deputies, and a moved authority. So a new key now also [inherits](../stores-and-new-keys.md). That page says what is still open.

A tester broke the first form three times. The key files were not written again after a removal, and were overwritten if they had been unreadable. And the node crashed when it signed an addendum to its earlier key's feed, which it now leaves to a gap.

**Test.** `ReissueTest.aNewKeyOpensTheStoreUnlessItsNameWasRevoked`, and `CaTest.aDeviceIsIssuedAgainUnderTheKeyThatSealsItsStore`.

**Found by.** The tester of the operator's tools, a model.
