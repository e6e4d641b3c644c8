# B2712. A restarted node does not wait for a stalled peer

**Found by** the model tester of the fixes. A laptop was switched off, stolen and revoked. A node that had restarted since took it in after 2.5 s, while the peer that knew stood still, and it read 17 messages.

**Cause.** `Partings` knows only this run, the members of earlier runs count for 7 s after a start, and nobody seeks a device that left.

**A first fix was undone.** A node that was nearly alone waited for the members of earlier runs, and `PowerCutTest.theyAlsoMeetWhenTheirRoutersReturnLater` was late.

**Fix.** The node no longer asks whether it has met the device: every silent peer gets [one deadline](../one-deadline-for-silent-peers.md), which counts from the first handshake. On real processes the revoked device read nothing.

**Test.** `AskBeforeTrustTest.andByOneThatRestartedLongBefore`.
