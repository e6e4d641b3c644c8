# What the lab takes from a one-core machine

**The problem.** In `storm-quarter` the lab took 12 points of every machine, against 30 for its four nodes. It runs ahead of them, so each of its wakings also interrupts one.

**Where it went.** On one core, with the traffic of `relief-40`, its threads woke 770 times a second, for about 150 µs each. The profile was otherwise flat.

| thread | wakings a second | % of the core | change |
| --- | --- | --- | --- |
| the delay line | 480 | 8.1 | ticks of 5 ms for 2 |
| the reader | 118 | 5.2 | none: it follows the nodes' batches |
| the watch for freezes | 59 | 2.2 | it reads `/proc` and the collector's counters four times a second, not fifty |
| the director | 113 | 1.9 | it draws the traffic 100 ms ahead, and sleeps through other machines' sends |

All now count ticks from one instant, and the lab's code is compiled fifty times sooner. Nothing is checked less. Packets between sites come 3 ms later each way, which only makes a run harder.

**Not chosen.** One thread for all would stop the delay line whenever the director runs `nft`. Releasing packets at the nearest tick would keep the mean delay, but some would come sooner than the scenario allows.
This kernel has no `netem`.

**The question for machines.** A full 32-core machine gave figures that differed by more than the gain. What does the lab cost on a core of its own, beside the tunnels? Ten machines ran both labs in turn.

| 40 s of calm, three seeds | before | after |
| --- | --- | --- |
| the lab, % of a core | 11.8, 12.3, 11.9 | 9.0, 9.1, 7.8 |
| the whole machine, % busy | 59, 60, 56 | 49, 50, 42 |
| wait p99, ms | 623, 820, 345 | 590, 536, 406 |

The watch gained 1.7 points, the director 0.6 and the line 0.6. **The aim was a half, and this is 28%.** The machine gained more than the lab's own time, since waking from idle is charged to no thread. None of this is Harrow's gain.
The line still changes threads 650 times a second, because the tunnel's program takes the core at each packet that it sends. The reader is now half of the cost, at 16 µs for a delivery.
