# B703: SIGTERM takes over 5 s on a slow disk (open)

**How it showed.** Each sync took 2 s, and the node had just heard of a revocation. It exited after 7.9 s.

**Cause.** `StateDirectory.close` waits for its writes. `Termination` gives up at 8 s, with status 143.

**Why it is open.** A node that stopped in time could forget the revocation.

**Test.** `ScarcityIT.andStopsInTime`, which is expected to fail.

**Found by** the tester of the operator's tools, a model.
