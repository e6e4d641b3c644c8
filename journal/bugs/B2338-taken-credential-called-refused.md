# B2338: a credential that was taken was called refused

**Found by** the model tester of the operator's tools.

**How it showed.** Once the roster had replaced the coordinator that carried it, `assign` exited with 1 for good.

**Cause.** What a former coordinator's instruction had done was looked for only among the groups.

**Fix.** `Obedience.hasTaken` answers that for a credential, whoever sent it.

**Test.** `ObedienceTest.aCredentialThatWasTakenStaysDoneWhenItsCoordinatorIsNoLongerNamed`.
