# Forwarders: choose them by machine, and move few children

**The problem.** In [`storm-4000`](deep-trees.md) a few full machines held up many groups. Rank went by name, so the same nodes were parents in all their groups, whatever they ran on.
[Shedding](busy-parents.md) then handed children on after the harm was done, and made trees ten deep. `hot-valley` shows this in three core-minutes: one valley of 48 nodes on 12 machines, whose cores are about 90% busy.
At `07192c7e` its wait p99 was 27.1 s under seed 1, and 16.2 s under seed 25. A throw-away trial that took speeds and loads from the lab reached 2.3 and 3.6 s. The task was to do that with what a node can measure.

## The design

[One copy for each machine](one-copy.md) later made machines, and not members, the units that are dealt out.

- Rank within a site goes by the machine's grade, and only the first node on a machine has its full grade.
- The best third forward, one to a machine. The others are dealt out among them by price, which rises with how busy the machine is.
- The loads go round within each group and site, so a liar reaches no other group. No node's figure depends on another's.
- The root makes a heavy group narrow.

## What each step gave

These are single simulated runs, and two runs of nearly the same code differ by a second or more. All but the second row had the trial's batching clock, of 100 ms for leaves and 50 for parents.

| wait p99 in s (moves) | seed 1 | seed 25 |
| --- | --- | --- |
| forwarders by grade, one to a machine in each group; the price goes by the cube of the room left | 5.1 (3,378) | 11.9 (5,119) |
| the same without the clock | 7.5 | 16.9 |
| the same with the clock, and leaves under their own machine's forwarder | 4.3 (1,571) | 7.7 (1,711) |
| noisy grades, early calls forced on, a discount for staying, and other sites' heads may move too | 8.8 (2,472) | 20.3 (3,090) |
| the same with a quicker average, and forwarders that move more readily | 22.5 (6,378) | 22.2 (6,510) |
| **only the first node on a machine forwards;** an average over 2 s | 5.1 (3,624) | 8.0 (4,312) |
| the same, and forwarders leave their head only for a sixteenth of the price | 2.7 (1,597) | 7.3 (4,191) |
| the same with heads drawn for each group | 3.4 | 9.8 |
| a gentler price and an average over 4 s; early calls no longer forced | 3.5 (625) | 5.8 (844) |
| the same with a much greater discount for staying | 4.5 (296) | 12.1 (320) |
| a large rise is believed at once; grades count for more; slack reaches members that stand aside | 3.7 (858) | 3.3 (837) |
| the same, and each move adds to the discount | 4.2 (408) | 3.8 (547) |

## With the real clock, on fresh seeds

**The bar of 3 s in the worst of ten seeds is not met.** Six fresh seeds were run, once each, at the commit that brought this in. None broke a promise, missed a message or made a needless view.

| seed | 101 | 102 | 103 | 104 | 105 | 106 | 1 (tuned on) | 25 (tuned on) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| wait p99, s | **8.3** | 1.4 | 2.0 | **11.7** | 1.7 | **3.3** | 2.2 | 2.8 |
| with the two changes below | 9.6, and two broken promises | | | 23.6 | | 3.8 | | 3.2 |

- Under seed 104 seven of the valley's twelve machines are slow, and all twelve are 87 to 97% busy. There is nowhere to move work to.
- Under seed 101 the busiest group has its root in a convoy of two machines, which are 91 and 96% busy. The root's site is still drawn by a hash, whatever its size or load.
- Where a group lacks a fast machine's first node, a slow machine's first outranks that machine's others. One such pair stood at 99% and 78%. Small sites suffer most from that.

We then counted a badly starved node as 120% busy, and let a starved child move to a parent with which it had a session. All four runs were worse, so both were dropped.

`busy-root` had a wait p99 of 0.61 and 0.73 s, against 0.52 to 0.65 with shedding. `hot-300` had 7.3 s while its tree narrowed a second after the surge began, and 5.7 and 5.8 s with an average over half a second. These were without the clock.

## With all the other changes

At `25dd8d68`, ten further fresh seeds of `hot-valley` gave 8.3, 6.3, 4.7, 2.3, 1.8, 1.4, 1.7, 6.1, 1.6 and 25.5 s. The first broke one deadline.
On a hundred random networks, two failed, as before. The median of their waits' stretch stayed at 1.2, but its p95 rose from 4.9 to 7.0, and the worst are on satellite links. Which change did that is not known.

## Left open

- A forwarder that is starved keeps its children for about 7 s, since its own thread's load is averaged. Shedding's test allowed 5 s.
- A grade rests on the readings before a member's first answer, which may be 10% out.

## What we learned

- **Moves are dear.** The more there were, the longer the waits. A child that moves is fed twice, its subtree sends again what was open, and its receipts wait for new reports. All that grows with the backlog, so a quick controller feeds the overload that it answers.
- **Too few are as bad.** Without levelling the slowest machines stay full.
- **One forwarder for each machine must be the same node in all groups.** Chosen in each group, 61 of 80 nodes forwarded for some group, and the best few, which shared a machine, were heads of nearly all. Nodes that start together cannot agree on that before their first views, so the kernel decides it by a lock.
- **A test with one heavy child found a cycle** that `hot-valley` hid: the child tipped the balance wherever it went. The growing discount ends that. It may have cost half a second above, which is within the noise.
- **Early calls were off for a reason that nobody had guessed.** A restarted node is listed in a site of its own, but told its parent of its room only over a far link. So its groups had no slack from then on. Views that were prepared rose from a quarter to over four fifths.

## Not chosen

| | why not |
| --- | --- |
| heads drawn for each group | No gain above, and groups would no longer share their far links, which thin uplinks would pay for. |
| weights relative to the site's mean, as in the trial | A liar in one group would shift an honest node's weight in all its others. |
| loads in the roster | Calm groups have no views, and the load at forming says nothing. |
| a heap by rank for heavy groups, as in the trial | One member's leave would move a quarter of the others. |
