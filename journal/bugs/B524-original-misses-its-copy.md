# B524: an authority does not revoke what its copy has issued

**Found by** a tester of the fixes, a model.

**How it showed.** A copy issued ben again. `revoke ben` at the original exited with 0, and ben read on. After a `revoke` at the copy, the original's replacement was born revoked.

**Cause.** Since [B509](../restored-authorities.md) a copy leapt to far higher generations, and the original did not.

**Fix.** Every revocation, and the replacement after it, [goes by the clock](../restored-authorities.md), at the original too. That page has the cost.

**Test.** `RestoredDeputyTest.anAuthorityRevokesWhatItsCopyHasIssued` and `CaTest.copiesThatTakeTurnsEachRevokeWhatTheOtherHasIssued`.
