# B520: issuing a device again abandons what only it holds

**How it showed.** Ana saved a message while ben was off, and was then issued again, as the manual advised. On the same state directory she had no store, and ben never got it.

**Cause.** `ca issue` makes a new key, and the store is sealed under the device's key. No command gave a key in use a new credential and pass.

**Fix.** `ca request --same-key` and `ca sign` now do, and the manual advises that.
With a new key nothing can help: that the state directory opens only with the old one is what protects a stolen backup. So the tester's script, which uses `ca issue`, still shows the loss. The file is left alone, and opens if the old key is put back.

**Test.** `CaTest.aDeviceIsIssuedAgainUnderTheKeyThatSealsItsStore`.

**Found by** the tester of the operator's tools, a model.
