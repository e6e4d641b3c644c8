# B700: the bridge refuses a client that publishes and closes at once (open)

**How it showed.** On the default loopback bridge, a client that does not wait for CONNACK can lose its publication. The bridge logs the refusal.

**Cause.** [B505](B505-another-local-user.md) asks the kernel whose the client's socket is, and a closed one has no owner.

**Why it is open.** Admitting such a socket would let any user publish as the node. Asking sooner only narrows the race. A password avoids it.

**Test.** `LocalUsersTest.ourOwnUserGetsInThoughItDidNotWaitForAnAnswer`, which is expected to fail.

**Found by** reading, while B505 was mended.
