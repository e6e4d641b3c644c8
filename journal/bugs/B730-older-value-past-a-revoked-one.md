# B730: an older value returns past one that a revoked device overwrote (open)

**How it showed.** Cut off, ana heard that cy was revoked and put "open". Later bo put "closed", and cy, still trusted on that side, overwrote it. After the heal every node served "open" (P89, P95). This is a regression from B416: 7f75c2a6 cleared the key.

**Cause.** `KnownRevocations.outranks` restores a value that was put after its author knew of the revocation. B429 counts on the author of any later value to sign that again, but bo no longer holds its own.

**Why it is open.** No fix has been tried. The clearing could carry the time of the honest value beneath it, or the restoring could be undone.

**Test.** `OpenStoreBugsTest.anOlderValueDoesNotReturnPastOneThatAThiefOverwrote`, which is expected to fail.

**Found by** a tester of the fixes, a model.
