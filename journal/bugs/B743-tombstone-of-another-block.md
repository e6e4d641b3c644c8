# B743: a replaced message returned after a reissue

**How it showed.** A device replaced "go" under its next credential, and "go" came back.

**Cause.** A tombstone was named after its author's block of generations.

**Fix.** It is also written under a name that all blocks share.

**Test.** `KeyedTest.aReplacementByALaterCredentialOfItsAuthorStands`.

**Found by.** A tester of the fixes, a model.
