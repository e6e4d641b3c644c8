# B611: a stored session undid `harrow leave`

**Found by** the tester of clients and connectors, a model.

**How it showed.** The bridge was restarted after the leave, and the device was a member again.

**Cause.** Leaving a group did not count as a change of the sessions, whose files still named it.

**Fix.** It does.

**Test.** `AutosaveTest.aGroupThatTheDeviceHasLeftIsNotJoinedAgain`.
