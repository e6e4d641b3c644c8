# Calling the roll before the verdict

*Superseded by [the second timing layer](timing-layer.md): the head start is deleted. The rule numbers below are those of ebea54a and before.*

**The problem.** With the tree mended in time, a diary of `relief-300` read: cut at 0, verdict at
696 ms, view at 840 ms. The call and the answers waited for a verdict on which they do not depend.

**Options.**

1. Shorten the verdict. It is 500 ms of fade, a round trip and a half, and three probes. Not tried: there
   is 60 to 90 ms to be had, and it is the slack that keeps fades from changing views.
2. Put the acknowledgements in the call, so that `partial` is told a round trip sooner. It helps only the
   side that keeps the root. Not built.
3. Call a round trip early, and dismiss the call if the link comes back (V12). Built.

**Numbers.** `relief-300` cut down to 86 nodes at the full message rate, on the simulator, seeds 2, 3, 4:

| | wait p99, ms | split p50, ms |
| --- | --- | --- |
| call on the verdict | 508, 500, 485 | 854, 862, 858 |
| call a round trip before | 466, 475, 454 | 778, 788, 780 |

**The price.** A fade of nearly 500 ms on a busy link holds sends for about a round trip, and wastes one
fold. Clients see nothing else. Idle links get no head start.

**The trap.** A member may reopen its view only on an explicit dismissal. If it did so on merely losing
the caller, the attempt could still be decided with it listed, and a leaver could be told that it had
stopped sending. The Spin model finds that mistake, as `CARRYING_ON_UNDISMISSED`.

**What failed.** On `satellite` the early call passed a head before a crashed head's orphans had attached
to it. The root then waited 2 s for members that could no longer be included, and a split took 5.16 s.
Now there is no early call while orphans are expected.

**Wrong guess.** I expected 140 ms off the p99 and got 33. The calm p99 was by then only 80 ms below it, which
led to [spare copies](spare-copies.md).
