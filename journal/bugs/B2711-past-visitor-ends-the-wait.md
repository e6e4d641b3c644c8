# B2711. One past visitor switched off the wait for a stalled peer

**Found by** the model tester of the fixes. A neighbour had once published in the group, and its node still ran. Three nodes then took a revoked device in 1.4 s after a heal, while the peer that knew stood still, and it read 28 messages.

**Cause.** The [long wait](../waiting-for-a-stalled-peer.md) is for a device that is the only one of the lost to be back. `Vetter` counted as back any answering node that a view had ever ceased to list, though it had left and never lost touch.

**Fix.** A node does not count if its stream is older than its parting, or than 10 s, unless its link has just returned. So a past visitor still counts if its stream has only just begun, or if it has none.

**Cost.** A site beside a past visitor now waits as any other does.

**Test.** `AskBeforeTrustTest.andByThreeBesideAPastVisitor`, which failed without it.
