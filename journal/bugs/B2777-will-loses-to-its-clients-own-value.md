# B2777: a will loses to its client's own value

**Found by** a model tester of this round's fixes. It came with the fix of [B2770](B2770-bridges-own-will-beats-a-later-connection.md).

**How it showed.** A sensor connected during one stall of the disk, said "online" as a second began, and died. Every bridge retained "online" for good.

**Cause.** The bridge dated the will by when it had last heard the client. The node had stamped that value a moment later, and had left it in doubt, so the bridge did not know its stamp.

**Fix.** If a client's value on its will's topic fails, the will counts from that failure. The cost is that it then beats what a later connection has published elsewhere until that time.

**Test.** `WillsTest.andOneOfItsClientsThatTheNodeHasLeftInDoubt`, in the bridge.
