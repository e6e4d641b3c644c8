# One copy for each machine

**The problem.** In the large runs four nodes share a machine. A packet between machines [costs 80 to 500 µs](price-of-a-packet.md), which made 22 of a machine's 54 busy points, and one within a machine costs 9.
A leaf only preferred a forwarder on its own machine, and most machines had none in a given group.

**The roofline.** `storm-4000`'s plan has 3.47 million deliveries a second. If each machine that has members takes one copy, 44% of them cross between machines. No tree can do better.
The machine's first node is a member in only 56% of those cases, so the leader cannot be the same node in all groups, unless it carried groups that it is not granted.

## Counted on the plan

These are the ideal trees of all 600 groups, weighted by their rates, on machines whose speeds differ twofold. Pairs are for machines at ease, and all at 55% busy.

| | copies that cross, % | height of a tree | outside links of a machine |
| --- | --- | --- | --- |
| before | 79, 73 | 3.02, 3.28 | 17, 16 |
| leaders, dealt out almost as leaves were | 44, 44 | 3.36, 3.90 | 13, 14 |
| **leaders with mates stay with the head while prices are alike** | 44, 44 | 3.36, 3.35 | 13, 14 |

## Simulated

The simulator charges a packet within a machine in full, so it shows the design's cost and not its gain: a slow machine must now send its own three copies. Each figure is one run of `hot-valley`, whose p99 is chaotic.

| wait p99, s (MB between machines; moves) | seed 101 | 102 | 104 | 106 |
| --- | --- | --- | --- | --- |
| before | 7.2 (741; 279) | 1.4 (686; 259) | 10.8 (789; 823) | 4.6 (686; 417) |
| mates always hang from their leader | 6.6 (553; 109) | 1.5 (524; 70) | 8.1 (576; 220) | 4.7 (501; 132) |
| they may leave a machine that is over 65% busy | 9.0 (623; 478) | 1.5 (553; 209) | 8.4 (731; 1,172) | 4.0 (595; 547) |

From that we concluded that leaving gains nothing, and **that was wrong.** Those seeds have no machine with room beside the full one, and at 65% the moves cost what they gain.
Without it `storm-96`'s calm median rose from 1.1 and 1.6 s to 1.6 and 2.3. So we tried again with a higher threshold, on other seeds:

| | 106 | 201 | 202 | 203 |
| --- | --- | --- | --- | --- |
| mates never leave | 4.3 | 6.5 | 2.2 | 4.0 |
| they leave above 85%, by a table that lists all leaders | 3.1 | 1.9 | 2.2 | 3.1 |
| never, at a later commit | 3.2 (503) | 5.9 (524) | 2.1 (515) | 3.0 (528) |
| **they leave above about 85%, by their own reading** | 3.1 (563) | 1.9 (623) | 2.0 (544) | 3.8 (625) |

The last was kept, since it needs no further frames and no word from a leader that may be starved. The gain rests mostly on one seed.
On machines whose tunnels are dear, leaving may cost a full machine more than it saves. That has not been measured. In the calm of a real `storm-4000`, one machine in a hundred was over 80% busy.

## Ten fresh seeds

With that design and the other changes of its day, `hot-valley`'s wait p99 was 6.8, 3.0, 14.4, 16.9, 1.7, 3.9, 4.8, 1.6, 24.0 and 16.3 s. The fourth broke three deadlines. **The bar of 3 s is far from met.**
The worst four had 10.7, 1.8, 8.9 and 5.7 s at `40e7adce`, and 14.2, 18.8, 27.4 and 11.6 with leaders switched off. So leaders are not what made them worse.

## The root's site

We had blamed the hash that draws the root's site. Before building anything, we put every root in the sites that had most room, by hand.

| | seed 101 | 104 | 106 |
| --- | --- | --- | --- |
| by hash | 6.7 | 8.1 | 3.6 |
| by hand | 10.2 | 4.2 | 3.2 |

Under seeds 101 and 106 the full machines stayed within two points of where they were. They are slow ones that feed no other machine, and are filled by their own members' deliveries.
So even a perfect choice misses the bar of 3 s. A real choice would come only once loads are known, and a root that moves then costs a view and the outcomes of open sends (V22). It was not built. [Distance](remote-roots.md) is known sooner.

Nor was a head that gives up its place for being busy. It now keeps only its mates, about three forwarders and its far links, and a new head needs new far links just when time is short.
