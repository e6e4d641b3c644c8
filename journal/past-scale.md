# Past runs on many machines

**On one machine, at `a8a98cd`, `relief-600` broke no promise.** It plays `relief-4000`'s kinds of fault among 600 processes in 90 groups, at a quarter of its load ([the command](../docs/lab-netns.md)). It was run once.
Of 252,503 messages none was missed, and 99 in 100 were confirmed within 1.4 s. The slowest split took 3.4 s and the slowest heal 2.4 s; 18 splits and 36 heals overlapped others and were not timed. One reachable member was left out of a view.
The 32 cores were over 90% busy for 110 of its 240 s, and the groups took 67 s to form.

**All the rest of this page is from the first timing layer, and has not been repeated since.** Two things that it describes are gone: patience and trees no longer
depend on the size of the network, and a stream no longer begins with the whole list of revocations.

**`relief-4000` met every bar on 1,000 one-core machines, in both of its runs.** The first was at `fa82234`, after its three smaller copies had
held on that commit and it had [kept every promise on the simulator](results/relief-4000-sim-2.json) with 1% of its traffic. The second was at `b7292d7`.

Each machine had one core and 4 GB, four nodes and the lab, with real key exchanges, nftables cuts and an MTU of 1,500. The lab's
delay line added 60 ms and 0.2% loss between sites. [lab-hosts.md](../docs/lab-hosts.md) has the command. Every delivery was checked.

| | bar | [relief-40](results/relief-40-2.json) | [relief-300-wide](results/relief-300-wide-3.json) | [relief-1200](results/relief-1200-4.json) | [relief-4000](results/relief-4000-1.json) | [again, at `b7292d7`](results/relief-4000.json) |
| --- | --- | --- | --- | --- | --- | --- |
| machines (none was lost) | | 10 | 75 | 300 | 1,000 | 1,000 |
| deliveries, millions | | 5.9 | 43.6 | 180.6 | 602.3 | 601.9 |
| violations; missed messages | 0 | 0 | 0 | 0 | 0 | 0 |
| needless views | 0 | 0 | 0 | 0 | 0 | 0 |
| slowest split, ms | 5,000 | 1,370 | 2,243 | 2,249 | 3,125 | 3,613 |
| slowest heal, ms | 10,000 | 786 | 1,183 | 1,451 | 2,131 | 5,215 |
| wait p99, ms | 4,000 | 494 | 705 | 738 | 1,489 | 1,907 |
| calm wait p99, ms | 1,000 | 254 | 456 | 426 | 530 | 785 |
| mean machine busy, lab included | 70% | 36% | 39% | 44% | 46% | 61% |
| busiest machine | | 42% | 66% | 71% | 73% | 86% |
| most resident in a node, MB | 200 | 73 | 80 | 79 | 97 | 91 |
| cold start until all groups formed, s | 120 | 8.3 | 11.3 | 11.7 | 12.0 | 21.9 |

**The second full run was slower than the first** on every count of time. Its machines seem slower: the lab, which had also gained audits and a deputy, took 0.082 cores of each against 0.055, and 310 were over 90% busy in some second.
The two commits never ran on the same machines, so how much is the code's is not known. It also checked the [key audits](../docs/key-audit.md) of 14,480 views.

The first full run had 7.2 million messages, and judged 3,734 splits and 1,436 heals. No live member was put out of a view. With its seed,
the scenario makes 2.7 million deliveries a second while the network is whole, where 3.2 million had been estimated.

These runs were of the first timing layer, in which a larger network waited longer before it gave a link up, so its splits were slower. The slowest probe inside a site took
1,174 ms, about twice what a small network would bear.

## A node's cost by size

Each scenario gives a node about 15 groups and 680 deliveries a second. These are the four runs at `fa82234`.

| nodes | cores, mean (most) | packets sent a second | Mbit/s sent | peers | most resident, MB | exchanges in a rekey, mean |
| --- | --- | --- | --- | --- | --- | --- |
| 40 | 0.041 (0.071) | 408 (1,557) | 1.6 (11) | 30 (38) | 73 | 4.8 |
| 300 | 0.039 (0.101) | 449 (3,453) | 1.4 (24) | 47 (149) | 80 | 6.0 |
| 1,200 | 0.041 (0.095) | 520 (2,927) | 1.5 (21) | 51 (207) | 79 | 6.4 |
| 4,000 | 0.043 (0.106) | 509 (3,931) | 1.5 (33) | 55 (283) | 97 | 6.3 |

The mean node is nearly flat. The busiest is not: it grows with the size of sites and the rate of the busiest group.

## The runs before

[The journal](many-machines.md) tells what went wrong in them, and what was changed. None broke a promise other than the
deadlines, or missed a message. Figures that miss their bar are bold.

| | commit | violations | needless views | slowest split | calm wait p99 | machines busy, mean (most) |
| --- | --- | --- | --- | --- | --- | --- |
| [relief-40](results/relief-40-1.json) | `592b5e0` | 0 | 0 | 1,074 | 294 | 31% (46%) |
| [relief-300-wide](results/relief-300-wide-1.json) | `fb206dc` | **2** | **6** | 2,497 | 474 | 41% (93%) |
| [relief-1200](results/relief-1200-1.json) | `8b7ce76` | **1** | **6** | 3,342 | 672 | 43% (95%) |
| [relief-1200](results/relief-1200-2.json) | `98af86f` | **11** | **30** | **5,709** | 844 | 50% (99%) |
| [relief-300-wide](results/relief-300-wide-2.json) | `64ca633` | 0 | 0 | 2,830 | 617 | 42% (83%) |
| [relief-1200](results/relief-1200-3.json) | just before `4e980cf` | 0 | 0 | 3,894 | 840 | 57% (86%) |

The last two had extra logging built in. So had twelve [short trials](results/shared-cores) on 75 machines, five of which failed.
An earlier [simulated run](results/relief-4000-sim-1.json), at `592b5e0`, also kept every promise.

## A later run, with clocks apart

[`relief-40` at `b7292d7`](results/relief-40-3.json), on ten eight-core machines, with key audits and a deputy, **failed**: the checker found
23 messages sent after a leave was confirmed, and nothing else. That check compares two machines' clocks, which were up to 371 ms apart.
The report lists ten of the 23. In each, the message seemed 11 to 163 ms late, and the sender's clock, measured just after the run,
led the leaver's by 138 to 330 ms, so it was in fact sent 100 ms or more before the confirmation. The other 13 could not be examined.
The check has since been made to correct for the measured difference. That is tested by hand-written histories, and has not yet run between such clocks.
The other copies and the simulated `relief-4000` were not repeated on that commit. In the full run that followed, clocks were within 96 ms.

## How far to trust the figures

- Each size ran once at `fa82234`, with one seed. Freezes and slow machines come by chance, and another set of machines may have worse.
- Processors differ by up to a factor of two, between machines and between runs. The lab, whose work is the same, took 0.072 cores
  in the third run of `relief-1200` and 0.050 in the fourth, so their difference is mostly not the code's.
- Networks of up to 512 nodes get neither the longer patience nor the narrower trees. A freeze of a second, as in the first
  `relief-1200`, would still cost them a view. So it would any network in its first 20 s, before it has counted itself.
- The machines reach each other through tunnels that run on their own core. All that is neither node nor lab, mostly those tunnels
  and time taken by the hypervisor, was about half of the 46%. A real network would cost less, and may freeze less.
- Clocks differed by up to 131 ms, and times are not corrected for it. The latest cut came into force 271 ms after it was due.
- These runs came before the [key audit](../docs/key-audit.md), so of keys only the ids were checked. No whole machine failed or restarted in them;
  that has been tried with namespaces as hosts, and [in the simulator](cold-jvms.md).
- Time 0 was 120 s after the start in the full run, and 60 s in the three smaller ones.

## At 40,000 nodes, on paper

Take ten times the sites, groups and traffic of `relief-4000`, with sites and groups of the same size. A group's tree and
its rekeys involve only its members, so the mean node costs what it does now. In the order in which they would break:

1. **The longest freeze.** Patience stops growing at about 2,700 nodes, since a split must still end in 5 s. It covers about 2 s,
   and 1,000 machines showed 1.2 s in four minutes. Among 10,000, longer ones must be expected. Each would touch only the
   groups of one machine and heal in seconds, but "no needless view" would not hold for long.
2. **The worst head.** No head need carry more than at 4,000 nodes, but with 840 sites some will forward for the busiest group
   on a slow machine. Longer ticks save packets and not bytes, and a node cannot hand its place in a tree to a stronger one.
3. **Revocations.** Every stream begins with the whole list (R1). With 5% of devices revoked that is 2,000 statements of
   about 100 bytes: 200 kB on each link, and 10 MB for a node with 50 peers, ahead of any call, after a restart and again
   on each link that a split has reset. On a thin uplink this alone misses the deadline of a heal. A frame holds at most
   8,192. Peers should compare digests first.
4. **The root of the backbone.** It is the one node whose work grows with the network: every group's claim reaches it
   (D3). 6,000 groups are 300 claims a second at rest, which is little. When all valleys come back at once, some 22,000
   sides (2,252 in the simulated 4,000) claim within a second or two, and most go through a few nodes. Heals do not wait
   for that, since members seek each other directly (T8). It remembers 8,192 groups, which is about 55,000 nodes.
   Beyond that it forgets claims, and new groups are slower to meet. The directory would have to be divided by group.
5. **The lab.** Machine 0 would hold 10,000 connections, and each of 100 judges would check 60 groups.

A group cannot have more than 4,096 members, so there can be no group of everyone.
