# B922: four faults that the bridge's own fixes had brought

**Found by** a tester of the fixes, a model. Each script now passes, and each test was seen to fail first.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After its node's disk was emptied, the bridge joined no group for absent sessions. | Since [B900](B900-stopped-bridge-undoes-a-leave.md) it took "does not belong" for "has left". | The node says when it knows of a leave, and only that keeps the bridge out. A leave that was lost with the disk is so undone, as by any other program. | `AutosaveTest.aGroupIsJoinedThoughItsNodeHasForgottenThatItBelongs` |
| After a crash of the node a subscriber got "go", "cancel", "go". | The publisher sent both again, and only the one of QoS 2 was known as a copy. | A session knows every publication that has had no answer. One that has had its PUBACK is forgotten, since its id may be used for an equal one. | `RestartsTest.norDoesThatComeAgainAfterIt` |
| With `--local` and no `--socket`, a bridge that started before its node found no sessions. | It guessed the socket, and named its folder and judged local users by the guess. | It takes the folder that exists for any usual socket, and judges users by the socket that it reaches. | `UsualStateTest` |
| A full session heard no plain message while the disk hung. | Those wait behind kept ones ([B906](B906-plain-overtakes-postponed.md)), without a bound. | Once the node has said that its disk has failed, and the log gives nothing, the kept ones count as lacking. The client is told so, and gets them late. | `FullSessionTest.itDoesNotWaitForADiskThatHangs` |
