# B2717. The first device of a site to restart waits for the rest

**Found by** a model tester of [joining first](../joining-first.md), on real processes. Seven of a site's eight devices started 0.9 s apart, 630 ms from three other sites. The first had its key after 10.0 to 10.9 s, where it had taken 8.1 to 8.4. Counted from the last start, the heal took 5.2 to 6.5 s.

**Cause.** A merge now waits 5 s, and not 2.5, while newcomers keep coming (`Coordinator.awaitsArrivals`), whatever the round trip.

**Fix.** That wait is limited to what twelve round trips leave of a heal's 10 s, and is 2.5 s at least. The cost is a second view for those who start last, from round trips of about 420 ms.

**Test.** `FarRestartTest.noneOfASiteThatStartsOneByOneWaitsTooLongForTheRest`. An earlier simulation had shown no fault. This one gives each device the first of every site as its peers, as the tester did. The first to start waited up to 14.2 s, and still 10.2 to 10.7 s with [the new deadline](../one-deadline-for-silent-peers.md) alone.

With the native program the tester's script now gives 8.5 s at most.

**What is left.** On the JVM, on three busy cores, the tester's script still gave 10.5 and 12.0 s, against 10.7 and 12.2 s before. It starts each device only when the last one answers, so they were further apart there.
