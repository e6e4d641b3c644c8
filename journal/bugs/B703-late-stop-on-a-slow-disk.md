# B703: SIGTERM takes over 5 s on a slow disk

**Found by** the tester of the operator's tools, a model.

**How it showed.** Each sync took 2 s, and the node had just heard of a revocation. It exited after 7.9 s.

**Cause.** `StateDirectory` waited for its disk without a bound: at a stop, and for the answer to `revoke` or `resign`.

**Fix.** Those waits end 2 s after the signal, and otherwise after 30 s, with the answer that the disk could not save it. Revocations that are not synced by then are written to a file of their own without a sync, which the next start reads.
*Cost:* only peers can restore those after a power cut. No process can end within a sync, so one that the kernel holds for over 3 s can still make the stop late. A first bound of 4 s overlooked that, and the stop took 6 s.

**Test.** `ScarcityIT.andStopsInTime`.
