# B746: a receipt outlived its disk

**How it showed.** The only signer was restored. The author had left the group, and kept the last copy until it expired.

**Cause.** A receipt counted for ever.

**Fix.** An author outside the group doubts the receipts of a peer that it sees restart, and goes back in if no others remain. That costs two views. It does not notice a restart while it is off itself.

**Test.** `OutsiderTest.anAuthorThatHasLeftComesBackForASignerThatHasLostItsDisk`.

**Found by.** A tester of the fixes, a model.
