# B2331: an old state directory undid a leave that was done

**Found by** the model tester of the operator's tools.

**How it showed.** After a restore and two reboots, the device's earlier join outranked the leave that it had obeyed, and `assign` blamed a join at the device.

**Cause.** The register cannot order the two after a reboot (B1490), and the instruction was never repeated.

**Fix.** An obeyed instruction that the register has overruled is repeated. A later word at the device would have made it lapse, in the second copy of `assigned` too.

**Cost.** If both copies are restored, an instruction can undo a later word at the device.

**Test.** `ObedienceTest.aLeaveThatAnOldStateDirectoryLosesIsMadeAgain`.
