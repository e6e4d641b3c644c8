# B32: `ca announce` stopped the node for as long as its disk took

**How it showed.** With each sync slowed to 4 s, the node stood still, its peer dropped it, and the revocation reached that peer after 8.7
s.

**Cause.** `Switchboard.revoke` waited for the disk on the node's one thread.

**Fix.** The writer's thread reports back, and the answer is given then. Only the asking client's later requests wait, so its answers keep
their order. It costs nothing.

**Test.** `ScarcityIT.aNodeGoesOnWhileItsDiskHangsOverARevocation`, and `SlowDiskTest` for the order of answers. In the first case the peer
now keeps the node in its view.

**Found by.** Review.
