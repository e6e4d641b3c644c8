# B919: a session was called whole while the device was out of its group

**Found by** the tester of clients and connectors, a model, as a lead.

**How it showed.** After `harrow leave`, a stored session's second reconnection had Session Present 1, and heard nothing.

**Cause.** Only groups that the bridge would join again counted as unheard.

**Fix.** So do those that the device has left, for a filter that names them.

**Test.** `RestartsTest.aSessionIsNotCalledWholeWhileTheDeviceIsOutOfAGroupThatItNames`.
