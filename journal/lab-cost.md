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

## At 4,000 nodes

**The problem.** The lab took 12 points in `storm-4000` and 8 in its quarter, for the same deliveries on each machine. The whole difference was user time. It was flat from the first second of traffic to the last,
and the tenth of the machines with the idlest nodes still paid 9.5. So it followed the scenario's traffic, and not the machine's.

**The cause.** A director draws the messages of every group that one of its nodes may be in. One `join` event, for six groups, made that every group that draws on its site, which was nearly all 30,000 messages a second.

**The method.** One machine's real lab played its part of the full plan on one core, with its delay line and nftables. Four stand-ins on that core gave it 2,830 deliveries and about 500 packets a second.
Old and new ran at the same time on different cores of a busy machine. The old lab cost 11.3 to 12.6% there, as it had on the real machines.

| change | thread | % of a core, before | after |
| --- | --- | --- | --- |
| draw only the groups that a `join` names | director | 4.0, 4.3 | 0.7, 0.8 |
| a stranger's crash reviews no group, and `*` matches without a pattern | director, in the run of crashes | 2.7, 2.7 | 1.3, 1.4 |
| read an ordinary delivery without Jackson (`DeliveryLine`) | reader | 3.4, 3.5 | 1.9, 2.8 |
| wake only on ticks while packets are due, and pass bare addresses | delay line | 3.2, 3.4 | 1.6, 2.6 |
| huge pages | all | 7.0, 4.8 | 6.2, 5.1 |
| **all, in calm** | | **12.6, 12.5, 11.8, 11.3** | **7.1, 7.4, 6.2, 5.1** |
| **all, in the run of crashes** | | **15.3, 15.1, 14.4, 12.5** | **9.0, 9.1, 7.2, 6.4** |

That is 46% less in calm, and none of it is Harrow's gain. The gain of huge pages is within the noise, though two pairs of three favoured them.
Nothing is checked less: a simulated run with crashes, cuts, pauses and joins gives the same report as before. The first packet after a quiet tick now waits for the next tick, which only makes a run harder.

**Not chosen.** The full compiler saved about a point in the reader and the line, but took 19% of the core in the first seconds and 9% in the run of crashes.
What is left is mostly 350 wakings a second on cold caches. Longer ticks would halve those, and lengthen every measured wait.

**A cut** costs the kernel two hash lookups for a packet that arrives, whatever the number of nodes.

**A group of 2,000** has one judge. Each record named all members twice for each view, which comes to about 7 GB in `region-fifth`. Each machine now spells out a list once.
With made-up records of 42 views, one core reads all 200 machines' in 32 s and judges them in 23.
