# B2333: a device with a full disk obeyed a revoked coordinator

**Found by** the model tester of the operator's tools.

**How it showed.** An instruction that had been refused was obeyed once the grant came, after its coordinator's revocation.

**Cause.** Only the store dropped what a revocation voids, and a failing store tells nothing.

**Fix.** The device asks the node's revocations itself. While its store fails it also distrusts a coordinator whose name is revoked only in part.

**Test.** `ObedienceTest.aRevokedCoordinatorIsNotObeyedThoughAFullDiskKeepsItsInstruction`.
