# B524: an authority does not revoke what its copy has issued (open)

**Found by** a tester of the fixes, a model.

**How it showed.** A copy issued ben again. `revoke ben` at the original exited with 0, and ben read on. After a `revoke` at the copy, the original's replacement was born revoked.

**Cause.** Since [B509](../restored-authorities.md) a copy leaps to far higher generations, and the original does not.

**Fix.** None was tried. The leap stays, since restoring a backup is the commoner use, and the manual says to use one copy only.

**Test.** `RestoredDeputyTest.anAuthorityRevokesWhatItsCopyHasIssued`, expected to fail.
