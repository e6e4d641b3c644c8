# B2852: one field device's damaged store hid every instruction, and stopped its neighbours obeying

**Found by** a model tester of the operator's tools. `ae18ae94` did not have the first half.

**How it showed.** One page of a far device's store was lost. `assign` then showed nothing of any site, and `fleet` failed. If the coordinator had once been kept at a deputy's end, that device's sound neighbours ignored her.

**Cause.** Since [B2562](B2562-caught-up-beside-a-damaged-store.md), every member's watch is told `watch_failed` for another's disk. The fleet's two readers took that for their own.

**Fix.** Both tell the two apart. Beside such a disk a command waits until the exchange is quiet, and calls a device there out of touch unless it has reported in its present run.

**Test.** `ObedienceTest.butAnotherMembersDiskLeavesItsBoardSound`, and `SurveyTest.anotherDevicesDiskIsNoFailureOfThisNodesAndIsNotWaitedFor`. A first test with whole nodes and a hung disk passed without the fix, and was dropped.
