# Why real splits were slower than simulated ones

*Partly superseded by [the second timing layer](timing-layer.md), which replaced the links, the mending of trees, spreading and admission. The rule numbers below are those of ebea54a and before.*

**The problem.** `relief-300` had a wait p99 of about 500 ms on the simulator and 700 with real processes, whose slowest
splits took 1,400 to 1,900 ms, more than the baseline's. [Two profiles](processor-time.md) had not explained it.

**How it was found.** Not by a third profile. A scratch build had every real node note each control frame, doubt and verdict in
memory, and the 300 notes were laid out in time. When one convoy was cut off, 20 of 29 early calls were dismissed at the verdict and
made again up to 600 ms later. The delay differed from group to group, and was the same on both sides of the cut. So it came from
something that both sides had known before it.

**The cause.** All waiting in a view change is reckoned from the longest round trip known in the tree, and that only ever rose. While
300 JVMs start on one machine, a link's first round trips are several hundred milliseconds. Trees kept that for good. On the simulator,
a start takes no time. Any real network that had once had a slow route would have paid the same.

**The change.** The span falls again after 3 s of calm (`overlay.Span`). The same notes showed two smaller things, both now changed (L9, L14):
the work that a fault causes raised a node's pressure, which put its verdict off from 700 to 1,400 ms; and every 25 ms of lateness was added to
the verdict, even when no deciding probe was due.

**Numbers.** A 75-node copy of the scenario on 8-core machines, four seeds, each run on a machine of its own:

| | wait p99 | split p50 | slowest split |
| --- | --- | --- | --- |
| before | 994, 884, 1,068, 977 | 1,009 to 1,207 | 1,673 to 1,986 |
| the span falls | 817, 922, 941, 846 | 882 to 926 | 1,316 to 1,904 |
| and pressure and lateness as above | 804, 818, 882, 799 | 853 to 914 | 1,132 to 1,320 |

The rest of the gap was [cold code](warm-start.md). [past-performance.md](past-performance.md) has the full scenario.

**Tried and dropped.** Spreading a heal's roll calls over 700 ms, so that they would not all need the processor at once: wait p99 958 to 1,054
against 764 to 878, and slower heals.

**Wrong guess.** I took the gap for processor time, because the machine is full at each fault. Part of that was every roll call being run twice.
