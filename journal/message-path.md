# Doing less for each message

**The problem.** A native node spent about 55 µs on each of its 880 deliveries a second, with a flat profile. The plan was to keep the log in wire form, let the links pull from it, and forward without encoding.
The profile spoke against that, so it was not built. **The node got little cheaper, and the gain went mostly into shorter waits.**

## The measure and the roofline

48 native nodes ran on four cores of a virtual AMD EPYC whose other cores were busy, in 20 groups of 36 to 48, with 1,000 messages a second. `perf` took 10 s of steady traffic.

| percent of a node, before | |
| --- | --- |
| the kernel | 17 |
| a group's turn after each frame | 12 |
| links and sessions | 11 |
| the log, opening, the hash chain and tags, without their primitives | 10 |
| finding a frame's group, view and sender | 9 |
| the collector and copying | 9 |
| AES-GCM, SHA-256 and SipHash | 8 |
| steering and the services | 5 |
| all of `Codec`, `Entry`, `Reader` and `Writer` | under 2 |

**The roofline** is the primitives and the kernel's packets: 14 µs a delivery. The samples lie just after loads, at 200 to 450 ns each, and a hundred instructions have 29% of the program's.
A frame brought one or two messages, and touched about a hundred cold objects, so each object on its way cost a quarter of a percent. What counts is the number of frames and of objects, and not the bytes that are copied.

## What each change gained

Each row adds to the one before. Two runs of each, in turn, with two of five sites behind 140 ms and 1.5% loss. Waits are medians over the ten seconds.

| | millicores a node | of which the program's own code | wait p50, ms | wait p99, ms |
| --- | --- | --- | --- | --- |
| before | 50.3, 49.9 | 35.9, 36.1 | 365, 374 | 647, 643 |
| a short turn for a leaf, fewer objects, second copies from busy nodes, memory counted as it changes | 49.2, 49.0 | 35.9, 34.9 | 324, 338 | 478, 530 |
| all groups steer in one poll | 49.8, 48.4 | 35.1, 34.1 | 356, 334 | 569, 506 |
| rounds (O20), only under pressure | 46.9, 47.0 | 32.2, 32.0 | 326, 333 | 487, 541 |

[The clock](one-clock.md) shortens a node's rests as its polls get cheaper, so it spends a saving on more polls and packets. That is also our explanation of `relief-300`'s packets, which rose by a quarter with the native node:
the same 48 nodes sent 259 packets a second on a machine that was 87% busy, and 324 at 63%. It was not shown on `relief-300` itself.

These are from the simulator, with 80 nodes on one-core machines, one run each. It charges nothing for a frame or a turn, so it shows their number and the waits.

| change, by itself | without | with |
| --- | --- | --- |
| second copies from a node that is short of time: calm p99, ms; packets | 698; 310 | 646; 312 |
| rounds of 70 ms: turns, in thousands; calm p50 and p99 | 712; 345, 540 | 506; 361, 545 |
| rounds of 100 ms, with faults, two seeds: calm p50; wait p99 | 434, 454; 1,470, 1,623 | 461, 486; 1,470, 1,603 |
| no turn for a child's sums unless it was the last: whole turns, in thousands; calm p50 | 392; 364 | 311; 365 |
| the shortcuts (A9): calm p50 and p99, among 152 nodes | 444, 748 | 369, 610 |

In `MessageCostTest`, whose 16 nodes never rest, rounds take a message from 18.3 packets to 9.8, from 8.9 polls to 5.4, and from 98 kB of allocation to 71.

**Rounds** put the batching where it is paid for once. A rest at a forwarder is paid on each of a message's twelve or more hops.

**The shortcuts** served about 60% of messages in these runs, and 21% in `storm-4000`. One cause is that a busy root deals other sites to its neighbours, which ended them for the whole view. Those neighbours now send their own parts of the site's sums.

**Walks over all links** do not show among 48 nodes, but a node of `storm-4000` has 174 peers, and some have 1,100. The memory bound walked them every 64 packets, and a silent far link had all near ones reviewed in every tick. Neither change was timed.

## The calm tail

The calm p99 of a short run is its first second. There the p50 was 910 to 1,130 ms, against 330 later, and the later seconds' p99 was about 600.
The cores were full: a quarter went on checking the signatures of groups that had been quiet (O7), and a quarter on the lab's compiler. We suspect the same of the storms' calm p99, but did not show it.

## What gained nothing

- **Not gathering packets** for a resting peer: p50 365 against 369, for 4% more packets.
- **Shortcuts in spite of busy heads,** among eight sites or fewer. The simulated runs never came to that case.
- **Steering a quiet leaf every 500 ms.** Other parts rely on those steers: in one network of `CorroborationTest` a node then knew its missing members too late.
- **As many pair keys in a starved node's poll as in any.** After a site restarts on empty disks its groups' receipts take 1 to 2 s. Among 352 simulated nodes the wait p99 was 1,346 ms against 1,403, and the heal no sooner: the keys wait for the processor, and not for the quota (O11).
- **The JVM** showed 3% for the short turn, within the noise of `lab/scripts/node-cost`, whose variants get unequal shares of the forwarders.

## What was not built

- **A log in wire form, and links that pull.** Near children already share one encoding, and all coding is under 2%. An entry that is a slice would also keep its whole frame alive, which the bounds on memory (O9) would have to count.
- **Chunks and payloads without copies.** They are a sixth of what the engine allocates, and we expect 1 to 2% of a node.
- **Totals straight from a head to the sender.** That saves two rests, and forwarders now hardly rest.

## Late heals on long paths

`hunt-4719` had needless views in 9 of 120 draws, most of them heals whose last view came after the deadline. A restarted joiner of the best rank tried stale offers, and each try began its gathering anew.
It now goes on gathering, which gave 9 of 200, and 7 of 200 with other changes. Before all of these changes it was 5 of 200, and in the baseline 1 of 280, so an older cause remains.
