# B2719: a kept device lost a group that its deputy had granted, and was said to have left it

**Found by** a model tester of the operator's tools.

**How it showed.** A deputy granted a group, and `assign --credential` carried that. The deputy was ended with `--keep` and the device's own `credential`. The device dropped out of the group with no warning, and `assign` said that it had "left at the device".

**Causes.** A carried credential is only in `assigned`, which no command read. And the node took a lapse (G16), which others write, for a leave by its own users. So the instruction was marked as undone, and a new grant would not have brought the device back.

**Fix.** `AssignmentFiles.latestOf` answers which credential a device runs with, and `--keep` and `install` both ask it. If the authority was not shown the file, it cannot know, and `install` names the groups that are lost. It does not refuse, since a roster may mean to take them.
A lapse is no longer a leave of the device's own, so the instruction is answered "no longer granted", and stands again with the grant.

**Test.** `CaTest.andOneThatItsDeputyHasSentToIt` and the one after it, and `NarrowedGrantTest.aGrantThatLapsesIsNoLeaveAndTheDeviceIsBackOnceItIsGrantedAgain`.
