# B900: a stored session undid a leave that was made while the bridge was down

**Found by** the tester of clients and connectors, a model.

**How it showed.** The bridge was stopped, the device left a group, and the bridge was started. The device belonged again.

**Cause.** The bridge joined its sessions' groups without asking.

**Fix.** `Rejoins` owns every join that no client has asked for, and first asks whether the device belongs.

**Test.** `AutosaveTest.aSessionUndoesNoLeaveThatWasMadeWhileTheBridgeWasDown`.
