# B2552: a node that left and joined again let a revoked device in

**Found by** a model tester of the fixes. It is a part of [B2402](B2402-stalled-peer-lets-a-revoked-device-in.md).

**How it showed.** A node left a group, and was out of range while a member was revoked. It returned and joined while the peer that knew stalled for 3 s. It formed a view with the revoked device, which read its message.

**Cause.** The long wait was only for a device that this *membership* had lost, and a fresh one has lost nobody.

**Fix.** The node remembers whom any of its views has listed, and [waits for those](../waiting-for-a-stalled-peer.md). The cost: a rejoin in a group of two or three takes about 3.5 s longer while a peer is off.

**Test.** `AskBeforeTrustTest.andByOneThatLeftAndJoinsAgain`.
