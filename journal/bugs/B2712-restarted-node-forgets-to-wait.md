# B2712. A restarted node does not wait for a stalled peer

**Found by** the model tester of the fixes. A laptop was switched off, stolen and revoked. A node that had restarted since took it in after 2.5 s, while the peer that knew stood still, and it read 17 messages.

**Cause.** `Partings` knows only this run, the members of earlier runs count for 7 s after a start, and nobody seeks a device that left.

**Left open, as part of [B140](B140-forgotten-revocation.md).** We let a node that is nearly alone wait for the members of earlier runs, however long ago it started. That closed the hole, but `PowerCutTest.theyAlsoMeetWhenTheirRoutersReturnLater` failed, so it was taken out. R7 and B140 now name the case.

**Test.** `AskBeforeTrustTest.andByOneThatRestartedLongBefore`, which is expected to fail.
