# B700: the bridge refuses a client that publishes and closes at once (a limit)

**How it showed.** On the default loopback bridge, a client that does not wait for CONNACK can lose its publication. The bridge logs the refusal.

**Cause.** [B505](B505-another-local-user.md) asks the kernel whose the client's socket is, and a closed one has no owner.

**Why it is a limit.** Admitting such a socket would let any user publish as the node. Asking sooner only narrows the race. A password avoids it.

**A second reader,** a model, looked for other witnesses. `SO_PEERCRED` has nothing for TCP, `sock_diag` reads the same record as `/proc`, and netfilter's owner match and eBPF need root.
A socket filter could drop every first SYN, so that the bridge finds the owner while the client waits to try again. That does not tell closed sockets apart, but keeps them from arising, for a second at every connection and a poll of the table for ever. It was not built.
Nothing false is said: no CONNACK or PUBACK is given, and MQTT tells a client that does not wait to expect this (MQTT 5, section 3.1.4).

**Test.** `LocalUsersTest.ourOwnUserGetsInThoughItDidNotWaitForAnAnswer`, which is expected to fail.

**Found by** reading, while B505 was mended.
