# B2711. One past visitor switches off the wait for a stalled peer

**Found by** the model tester of the fixes. A neighbour had once published in the group, and its node still ran. Three nodes then took a revoked device in 1.4 s after a heal, while the peer that knew stood still, and it read 28 messages.

**Cause.** The [long wait](../waiting-for-a-stalled-peer.md) is for a device that is the only one of the lost to be back. `Vetter` counted as back any answering node that a view had ever ceased to list, though it had left and never lost touch.

**A fix was undone.** In `3baf4d9a` a node did not count if its stream was older than its parting, or than 10 s. That closed the hole on real processes. But an ordinary heal just after a leave then took the long wait too, and `ConfirmedLeaveTest.beingListedInALaterViewProvesNothing` never reached its case.

**Fix.** The node no longer asks who else is back: every silent peer gets [one deadline](../one-deadline-for-silent-peers.md). On real processes the revoked device read nothing.

**Test.** `AskBeforeTrustTest.andByThreeBesideAPastVisitor`.
