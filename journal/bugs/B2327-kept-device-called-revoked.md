# B2327: the fleet took a kept device for a revoked one

**Found by** the model tester of the operator's tools.

**How it showed.** `fleet` called a device revoked that had been kept at its deputy's end, `assign --site` left it out, and the coordinator did not stay in touch for its answer.

**Cause.** The command and the node each had a guess of their own: one needed to have seen the later credential, and the other took any revocation of the name.

**Fix.** Both ask `Revoked.coversAll`, as [the authority does](../revoked-keys.md).

**Cost.** A listed device that an earlier version's deputy has revoked shows as silent.

**Test.** `DeskTest`, and `ObedienceTest.aCoordinatorStaysForADeviceThatWasKeptAtItsDeputysEnd`.
