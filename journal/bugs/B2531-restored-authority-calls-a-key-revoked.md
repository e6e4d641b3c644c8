# B2531: a restored authority said that a device was once revoked

**Found by** a model tester of the fleet's fixes.

**How it showed.** A deputy's device was issued again, and the authority was then restored from before that. Every verb warned that the name "was once revoked", and a plain end of the deputy was refused. Nothing had been revoked.

**Cause.** The fix of [B2320](B2320-revoked-key-is-signed-again.md) marked as `unsure` any first credential of a deputy's name that had no warrant, even one beyond the deputy's generations.

**Fix.** Such a credential is `unsure` only if the ledger has a revocation of the name. No revocation that an appointment hides reaches that far, so the mark had voided nothing.

**Test.** `RevokedKeyTest.aRestoredAuthorityDoesNotSuspectWhatItSignedBeyondADeputy`.
