# The first burst on a thin uplink

*Superseded by [the second timing layer](timing-layer.md): spreading is now planned at the rate that an uplink is known to carry (O10). The rule numbers below are those of ebea54a and before.*

**The problem.** `thin-uplinks` has a wait p99 of 8 s, and it comes from the start, not from the faults. A trace of the sequencer showed why. It sends eleven copies of everything
until its uplink overflows, and learns of that only from echoes, of which few come back when five packets in six are dropped. That took 0.7 s. By then 186 kB were
in the links' streams, which cannot be taken back, so couriers had to wait six seconds behind copies that they would have made needless.

**Options,** on the simulator, 24 seeds.

| | wait p99: median run, worst | `relief-60` |
| --- | --- | --- |
| as it was | 8,045, 27,622 | 536 |
| **no more for a link that is overdue, while far more was sent than arrived (L18)** | 6,118, 9,510 | 536 |
| that, and no spare copies meanwhile | 6,346, 10,758 | 537 |
| that, and call it an overflow at once | 6,224, 10,400 | 537 |
| that, and let couriers catch up three times as fast | 7,475, 11,603 | 537 |

With 48 other seeds the median went from 8,019 to 6,534. `merge-storm` gave the same figures with and without it, in 24 runs.

Both halves of the condition are needed. Overdue alone would hold messages back in every fade, and "more sent than arrived" alone whenever traffic begins or a
new parent takes over. Those two are reasoned, not measured. On long ways it failed hunt 17320, and the ramp does the same job there, so they are exempt.

**Not tried:** a slow start for all far links. It would end the stall, and cost every wide uplink a second at each failover.

Six seconds is still poor. What was sent before the first answer was due must still be repaired, copy by copy.
[Later](thin-failovers.md) the rule turned out to let go too soon.
