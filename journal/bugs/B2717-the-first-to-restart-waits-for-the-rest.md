# B2717. The first device of a site to restart waits for the rest

**Found by** a model tester of [joining first](../joining-first.md), on real processes. Seven of a site's eight devices started 0.9 s apart, 630 ms from three other sites. The first had its key after 10.0 to 10.9 s, where it had taken 8.1 to 8.4. Counted from the last start, the heal took 5.2 to 6.5 s.

**Cause,** by reading. A merge now waits 5 s, and not 2.5, while newcomers keep coming (`Coordinator.awaitsArrivals`), whatever the round trip.

**It is open.** We tried limiting that wait to what twelve round trips leave of a heal's 10 s. In the simulator the first had its key after 5.6 to 5.8 s, with that limit and without, so no test showed the fault or the cure. The change was not kept, and not tried on real processes.
