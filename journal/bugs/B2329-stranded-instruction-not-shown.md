# B2329: `fleet` showed no stranded instruction

**Found by** the model tester of the operator's tools.

**How it showed.** An instruction that a move had left behind was in no page, metric or JSON of `fleet`.

**Cause.** Only `assign` read a device's former sites. [B2322](B2322-absent-column-moves-devices.md) could lose those too.

**Fix.** Both commands read them, by `Errand.withFormer`.

**Test.** `SurveyTest.anInstructionThatAMoveHasLeftBehindIsTrouble`.
