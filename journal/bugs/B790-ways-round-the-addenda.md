# B790: six faults in the fixes of B780 and B782

**Found by** a tester of the fixes, a model.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After `pub --keep` at a node with no other client, the left-out device got only a gap. | The node left the group at the first receipt. | It stays 10 s longer if it has learned of more devices, or its list is not complete. | `LeftOutTest.anAuthorWithoutAClientStaysUntilItHasAddedIt` |
| The same, if the device came back to the author before its witness did. | Any joiner that raised no gap was taken for a newcomer. | Only one that the witness has known for under 5 s longer than the author is. | `LeftOutTest.itIsAddedAlthoughItComesBackToTheAuthorBeforeItsWitnessDoes` |
| The same, if it had a new address or grant. | Every new registration was dated afresh. | Its serial number shows whether a leave lies between. | `SeniorityTest.aNewAddressKeepsItAndAnUnseenLeaveEndsIt` |
| A device that was upgraded meanwhile got no gap either. | Its next view was taken for its first. | A join without a time is old. Behind a node of an earlier build, it dates a feed by its header. | `SeniorityTest.aJoinThatAnEarlierBuildSavedIsOld`, for the first |
| Nor did one that had left, and joined again with an empty disk. | Being shown its old leave ended its time. | Only its own wish does. | `SeniorityTest.aLeaveThatAnEmptiedDiskHadLostDoesNotEndIt` |
| A join of a group that nobody else used was sent again every 30 s. | Nobody ever noted it. | The interval grows to an hour. | `SeniorityTest.aJoinThatNobodyNotesIsSeldomRepeated` |
