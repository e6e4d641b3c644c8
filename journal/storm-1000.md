# `storm-1000` on 250 machines

**The problem.** [Starved nodes](starved-nodes.md) let the simulator pass `storm-1000`, and ends with the question for real machines. The reports are in [results/storm-1000](results/storm-1000).
Each build went to the machines only after it had passed the whole scenario on the simulator.

| | first | second | third |
| --- | --- | --- | --- |
| the build was just before | `f353d98d` | `3d6e382c` | `3473c278` |
| simulated wait p99, s | 64.3 | 2.7 | 2.7 |
| messages missed | 0 | 0 | 0 |
| deadlines broken | 30 | 1 | 0 |
| needless views; evictions | 41; 13 | 0; 0 | 0; 1 |
| slowest split, ms | 5,911 | 4,417 | 4,903 |
| slowest heal after the restart, ms | 14,107 | 10,284 | 6,045 |
| restarted nodes listen after, s | 2 to 4 | 11 to 30 | 14 to 27 |
| from the restart until its last view, s | 19 | 41 | 33 |
| wait p50; p99, s | 1.2; 79 | 1.0; 24 | 1.2; 72 |
| machines busy; the lab's cores | 65%; 0.104 | 65%; 0.105 | 67%; 0.112 |

Each run had other machines, and cost about 45 core-hours.

## The first run

The simulator kept every promise, but its wait p99 was 64 s. The build was sent all the same, to learn early what only machines could show. It did not hold, for four reasons.

1. **The machines were dearer.** They were 65% busy: 25 points in the nodes, 10 in the lab, and 30 in tunnels and the hypervisor. That is 0.55 ms for each packet sent, where the calibration has 0.34. The lab, whose work is the same, took 0.10 cores against 0.055 and 0.082 in earlier runs. In calm, the machines ranged from 30 to 94%.
2. **Cold code.** A node on one core skipped its drill. In the first seconds of traffic the nodes' own time doubled, and one root on a slow machine was given up again and again. That made 38 of the 41 needless views.
   After the restart, four nodes that shared a slow core were still saturated 20 s later. Four of the five groups that healed latest had a cold root.
3. **A starved parent never shed.** Its peers held its messages back, so it read 50 to 75% busy, and the rule asked for 75% without a break. In the simulator, the busy group's root kept 74 links for 40 s. The hottest sender then spent its core on refusals and on sending again, two million times.
4. **Delegates were as often slow as fast.** As leaves all look roomy. And a delegate could shed only down to one child.

## What was changed

`storm-300` has the surge and the first split of `storm-1000` among 304 nodes. `dear-core.toml` makes its cores about as busy as the real ones. These are single runs.

| wait p99, ms | `one-core.toml`, 40 s | `dear-core.toml`, 28 s |
| --- | --- | --- |
| the first build | 1,335 | |
| a starved node counts as overloaded; wider windows towards it | 2,643 | |
| it sheds at a lasting 60%, or at once in a surge; no second copies when over half busy; the new admission came in between | 997 | |
| beats from within a long cycle; a stall's patience only for the most starved; the drill | | 10,157 |
| delegates are of the idler half; children leave a starved delegate | | 3,115 |

**The drill now comes first on one core too.** Four real nodes to a core, each in about 16 groups, restarted under 850 messages a second. Their threads' processor time was read when they listened, and every 5 s after. Both kinds ran side by side, on a machine that had other work.

| | listens after | processor time until then | compiling afterwards | own thread, beyond a warm one's | `one-core.toml`: start, compile, cold |
| --- | --- | --- | --- | --- | --- |
| no drill, four nodes | 4.8 s | 1,290 ms | 970 | 590 | 1,100, 1,200, 300 |
| drill, two nodes | 14.4 s | 3,700 | 280 | 210 | 3,150, 350, 110 |

The simulator's three prices were scaled by those ratios. The calibration against the collapse ran with the first row's, and no other price has changed.
The deadline of a heal runs from when a node listens, so **much of what the drill gains on that deadline is time moved out of it.** The true gain is the others': a site that is away holds up no send, and a cold one holds up every group that it is in.
The lab does charge for a slow start. From 10 s after a restart, the waits of a group run on until the restarted nodes are in its view.

Compiling later instead saved little. Over the first 13 s a node took 3.5 s at a tenth of the usual thresholds, 3.1 at the usual ones, 3.2 at five times, and 3.0 with less inlining.

**The question for the second run:** do warm nodes, with slow machines kept from relaying, keep the deadlines on machines that are this dear?

## The second run

One heal of 333 was 284 ms late, and nothing else failed. Three things were left.

1. **A cold node took over as root.** Real nodes are slower to find their site than simulated ones, perhaps because the tunnel waits for the same core, which no timestamp shows. That is inferred from the views: after each machine's join came a second view, under another root.
   The last machine took 30 s to listen, and held the best-ranked node of two groups. Such a joiner now stands aside (T1). In a small scenario with staggered starts, the views that only moved the root fell from 7 to 1.
   That change alone made `site-restart` fail, at the old prices of a start, with a heal of 13.5 s. An ended view's last messages waited behind 128 KiB of other groups' on a link that let 3 KiB through at a time. With little else queued for a starved peer, and a least window of 6 KiB, it healed in 9.2 s.
2. **The busy group's root was on a slow machine.** It was down to one child and 85% busy, and fell a minute behind after the heal. The backlog drained within about 20 s of the surge's end. Nothing yet moves a root for its processor. The nomination of T1 might carry that.
3. **In calm the median wait is about a second,** and the p99 two, which is twice the simulator's. 16,000 children were handed on, so trees are deep, and each hop waits for a tunnel, a node and often the lab's delay line on a full core.

**The question for the third run:** does a restarted site keep its deadline once its nodes cannot become roots?

## The third run

It kept every promise, missed nothing and made no needless view. That is one run, and its margins were a tenth of a second, for a split and for a join that met the restart. A restart still takes two to four views in most groups, since its machines come up seconds apart.

**The bar on waits, 1,500 ms, was missed by a factor of 48.** Three things each put it out of reach.

- The busy group fell two minutes behind. Nine different nodes and four links were named as its bottleneck in turn, so moving the root alone would not cure it. Whether it was worse than in the second run because of the machines or the code is not known. Only one of its members need be slow, and a starved one is also sent less (L20), which may itself be a limit.
- The slow start of two sites adds 10 to 20 s to the waits of a third of the groups, for about 12 s of the 200.
- Even the calmest seconds of a whole network had a p99 of 2 s.

`storm-300` with `dear-core.toml` behaves much like these machines, and takes ten core-minutes. It is the place to try more. Two packets failed authentication in this run. They were not kept, but a late packet does so if its index has passed to the same peer's next session (`LatePacketTest`). It is dropped, like a lost one.

`storm-4000` was not run. Neither were `one-2000` and `region-10000`, and `slow-restart` ran under only a few seeds after each change, all of which passed.
