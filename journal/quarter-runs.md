# The quarter storm, on machines

**The questions.** The simulator prices a packet by guess, and runs no compiled node. So 260 one-core machines, the fewest that `storm-quarter` takes, are asked two things.
What does the native node gain by itself? And do forwarders that are placed by measured capacity, on one clock, end the collapse there as they do in the simulator?

## The runs

All are under seed 6128, once each. The last four ran in turn on one set of machines, and the first on another set on another day. Each column adds to the one before, but the last has no segmentation offload.

| | `07192c7e` | [native](results/quarter/native.json), with the cheaper lab and installs | [forwarders and the clock](results/quarter/forwarders.json) | [`-Dharrow.gso=true`](results/quarter/segments.json) | [the wider windows](results/quarter/windows.json), and less inlining |
| --- | --- | --- | --- | --- | --- |
| wait p50, ms | 1,410 | 891 | 616 | 614 | 616 |
| wait p99, ms | 66,970 | 7,162 | 4,106 | 4,282 | 4,358 |
| longest wait, s | never | 37 | 18 | 25 | 32 |
| calm wait p99, ms | 72,038 | 2,242 | 1,526 | 2,038 | 1,558 |
| missed | 6,258 | 0 | 0 | 0 | 0 |
| broken promises | 5,412 | 1 split, 3 ms late | 2 heals, up to 0.6 s late | 0 | 0 |
| sent again | 283,729 | 25,199 | 16,345 | 16,337 | 14,589 |
| views prepared | 0.5% | 2% | 53% | 53% | 53% |
| machines busy, % | 73 | 60 | 54 | 54 | 54 |
| of which nodes; lab; the tunnel's program | 30; 12 | 24; 9; 13 | 23; 9; 12 | 23; 10; 11 | 23; 9; 12 |
| packets a second for a node | 337 | 381 | 362 | 304 calls | 355 |

**The answers.** The collapse ended with the second column, before any forwarder had moved. We had expected only a fifth more room from it. Its three changes were not run apart.
Forwarders and the clock then took two fifths off the p99, and six points off the machines. They saved only 5% of the packets, where the model promised a third. Our guess is that most machines never reach the slow clock.
Offload gained nothing, although [the C loop](price-of-a-packet.md) promised much. It joined only one packet in six to another. The wider windows gained nothing here either, against threefold in their own simulated case.

**Keeping every promise is still partly luck.** The slowest heal took 8.0, 8.2 and 10.6 s in the last three runs, always when a valley restarted on empty disks.

**What is left of the 2 s.** Every fault holds its groups' sends for 2 to 4 s, of which the median split is 1.6 s. The longest waits come in the run of crashes.
There a group of 250 had eight views in 30 s, and named the processors of two nodes at headquarters as its bottleneck. We have not shown that the longest waits were in that group.

## What the logs show of the run with forwarders

These are observations from one run's logs, which list only views and bottlenecks. No cause was confirmed.

- **The two late heals were second merges.** A valley of 48 restarted on empty disks at 103 s. In `ops-127` and `ops-2` a first merge came after 2.9 and 3.8 s, and left out two members and one. The second came 6.6 and 6.3 s after the first.
  One node was left out of both. In two other groups the whole valley's merge took 6 and 8 s. Why it missed the calls, and why the next took so long, the logs do not say.
- **The restarted valley was short of processor time.** Seven of the nine bottlenecks found in those seconds were the processors of two of its nodes. A site that starts has no loads to go by, and its heads are fixed by rank.
- **The crash of the busiest node was not slow to mend.** It had made the busy group's first view. All 299 others had a new one within 1.73 s, but sends waited up to 11 s.
  Four seconds after that view the group blamed the uplink of one valley's head, although no uplink was capped. So that head seems to have taken its own delays, or the backlog's burst, for congestion. Early calls no longer trust such a measure, but the pace of sending does.
- Just over half of all views were prepared, against 2% before. Members changed their ideal parent 19,126 times in 190 s, which is about once for each membership.

## After the first run at full size

**The question.** [That run](where-time-goes.md) showed that the lab had been filling the cores in every run of crashes. What is left of the quarter's tail without it?
And does one copy for each machine save what [the C loop](price-of-a-packet.md) promised? The simulator charges such copies in full, so only machines can say.

**The answer** is [one run](results/quarter/one-copy.json) of `864fc840`, with some throw-away logging, on other machines and under the same seed. It kept every promise, and nearly met the bar.
Its changes were not run apart: the lab's events, one copy for each machine, windows that outlast a crash, and more early calls. Their own pages have what each gains in the simulator.

| | `b1d55d70` | `864fc840` |
| --- | --- | --- |
| wait p50; p99; longest, ms | 616; 4,358; 31,863 | 510; 2,080; 9,542 |
| calm wait p99, ms | 1,558 | 1,174 |
| median split; median heal; slowest heal, ms | 1,656; 1,728; 8,233 | 1,348; 1,398; 8,031 |
| views prepared, % | 53 | 86 |
| machines busy, %; of which outside the nodes and the lab | 54; 22 | 46; 17 |

A third of the slowest hundredth was in one group of 255, whose root was in a convoy that kept being cut off. Two large groups in five had their root in a convoy, since the site was drawn by hash.

Seventy-five machines were also asked whether ticks that coincide within a machine share the tunnel's wake-ups, since no run on one machine has a tunnel.
In two pairs of calm runs they took the median from 376 to 348 ms and from 364 to 337, and the p99 from 918 to 655 and from 694 to 614. The machines were no less busy: 43 and 43% against 44 and 40.

**The bars held** in [one run](results/storm-4000/quarter-before-second.json) of `a90f92ce`, under the fresh seed 7412: a wait p99 of 1,562 ms, and machines 45% busy. That build adds aligned ticks, roots at central sites and one merge for a site that restarts.
The slowest heal fell to 4.0 s. The seed has a tenth fewer deliveries than 6128, so the two runs differ by more than their code. One view left out a member that had been within reach; we did not trace it.
Noticing a loss is now the largest part of the slowest hundredth, with 742 of its 1,900 ms.

## After the changes to rests, placing, splits and starts

**The questions.** [Two sets of machines differ more than any change](where-a-hop-waits.md), so what do those changes gain together, beside `ae18ae94` on the same machines?
Are waits normal within 10 s after a tenth of the machines have been starved for 30 s? And does `region-fifth`, on 200 of them, now come through its restart? No single machine carries these loads.

**The answers** are one run each, on one set of 260 machines, which withheld 6% of their time. The changes were not run apart here: [rests](where-a-hop-waits.md), [placing](sharing-a-shortfall.md), [splits](after-a-fault.md) and [starts](joining-first.md) each have their own page.

| `storm-quarter`, seed 41207 | [`ae18ae94`](results/quarter/ae18ae94.json) | [`42acd3f1`](../docs/reports/storm-quarter.json) |
| --- | --- | --- |
| wait p50; p99; p99.9, ms | 460; 1,798; 3,144 | 426; 1,473; 2,379 |
| waits over 2 s, % | 0.73 | 0.28 |
| of those, in the surging group | 0.22 | 0.04 |
| wait p99 after the valleys return; after the busiest node's crash, ms | 3,018; 3,264 | 1,638; 1,650 |
| the slowest hundredth: receipts; noticing, ms | 1,456; 410 | 679; 653 |
| split p50; slowest, ms | 1,198; 2,867 | 1,194; 3,093 |
| sent again | 8,835 | 5,088 |
| machines busy, % | 41 | 43 |
| deadlines broken, messages missed, needless views | 0 | 0 |

**The p99 fell by 18%, in one pair of runs.** Backlogs of the busy groups are what went. Splits are no quicker on these machines. The same share off `storm-4000`'s 2,147 ms would leave 1,760, against a bar of 1,640. That size was not run.

**A tenth of the machines starved.** In [that run](results/quarter/starved.json) of [the same network](results/quarter/starved.toml), a loop at nice -15 took every tenth machine's core from 25 to 55 s. Sends waited up to 32 s, and the median stayed under 1.5.
Each second's p99 was under 2 s again from 63 s on, so 8 s after the end. Nothing was missed, and no view was needless.

The region is in [its own page](ten-to-a-core.md#the-region-again).
