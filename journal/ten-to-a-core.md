# Ten nodes to a core

**The question.** `region-10000` puts ten nodes on each core, with the same deliveries for each machine as `storm-4000`. Do the machines carry that in calm?

**The method.** `dense-300` has that scenario's peak load for each node, and no faults. It was simulated at `f077f998`, at prices that are a guess on the dear side:

```sh
./harrow lab run scenarios/dense-300.toml --on sim --machines scenarios/machines/dear-ten.toml --seed 28 --detail
```

| seed | wait p50, ms | p99 | p99 in seconds 6 to 13 | cores busy, % | the busiest | children moved |
| --- | --- | --- | --- | --- | --- | --- |
| 27 | 737 | 1,763 | 1,030 to 1,110 | 74 | 90 | 299 |
| 28 | 780 | 3,578 | 1,060 to 1,240 | 74 | 91 | 302 |
| 29 | 587 | 1,059 | 940 to 1,000 | 70 | 79 | 48 |

No promise was broken and nothing was missed. One seed of three misses the bar of 2 s.

**The bottleneck is the price of packets.** Seed 27 was run again with one price at a time set to nothing.

| free | wait p50, ms | p99 | cores busy, % | packets a second, for each node |
| --- | --- | --- | --- | --- |
| nothing | 737 | 1,763 | 74 | 152 |
| wakings | 624 | 1,014 | 70 | 167 |
| bytes and deliveries | 409 | 632 | 66 | 198 |
| packets | 293 | 420 | 58 | 249 |
| everything | 164 | 226 | | 546 |

The nodes answer a full machine with longer batches, so a dearer packet shows as waiting more than as load.

**The tail is two transients,** and mostly receipts. One is the first four seconds of load, in the seeds that move many children. The other is at 14 to 17 s in both of those seeds, with no event and no view.
In seed 28 it begins as `Slack`'s hold-down ends in many groups at once, and early receipts go from 100 frames a second to 1,100. That this is the cause was not tested.

## A fifth of the region, on machines

**It failed.** [One run](results/region/e1873755.json) of `e1873755`, on 200 one-core machines under the fresh seed 8825, broke 83 deadlines and missed 199 messages. Eleven sends had no outcome at the end, and 21 views were needless.
No key, order or outcome was wrong. The wait's median was 725 ms and its p99 15 s, against a bar of 2. Urgent alerts had a median of 4.0 s and a p99 of 49 s, against 5. The mean machine was 66% busy: the nodes 36 points, the network 19, the lab 6.

| event | half of the machines had their last view, s | the last, s | wait p99, s |
| --- | --- | --- | --- |
| 33 camps are cut off | 6.8 | 8.1 | 5.5 |
| they return | 5.4 | 9.5 | 7.3 |
| a centre of 150 loses power | 3.4 | 5.0 | 5.0 |
| it returns | 15.0 | not before the next faults | 52 |

**The bottleneck is ten cold nodes on one core.** Of the restarted centre's machines that we looked at, two in three had almost no idle time for the next half minute, and the slowest hundredth of the waits is in their groups.
Each such node must meet, check and make pair keys for an alert group of 2,000 beside its other groups. We did not profile which of those costs most.

Even without that the bar is far off. A view of 2,000 took 4 to 8 s, and the waits after the camps' cut and return alone are five times the hundredth that may be long.
So `region-10000` was not run.

## The region again

[One run](../docs/reports/region-fifth.json) of `42acd3f1`, under the fresh seed 41208 and on other machines, had a wait p99 of 3.2 s and missed nothing. **The restart no longer collapses:** the centre's slowest heal took 5.1 s, with [joining first](joining-first.md).
The mean machine was 58% busy, against 66 before, so a part of the gain may be the machines'.

**It still broke 29 deadlines and made 8 needless views.** Just as the camps were cut off, one machine's host withheld 5.2 of 6 s of its core, after half of it in the seconds before. Its ten nodes were put out (B72).
That machine is named in 28 of those deadlines and 5 of those views. The other three views came together at 73 s, with nobody lost or gained, and are not traced.

| phase | half of the machines had their last view, s | 90% | the last | nodes, % | sending, % | lab, % | withheld, % | idle, % | why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 33 camps are cut off | 9.0 | 12.3 | 14.6 | 29 | 18 | 6 | 5 | 41 | the machine that was withheld, whose return every machine saw |
| they return | 4.3 | 4.7 | 5.2 | 38 | 21 | 7 | 5 | 29 | more work: the last tenth were 19% idle |
| a centre loses power | 2.1 | 2.4 | 3.2 | 26 | 22 | 7 | 5 | 39 | waiting: 50% idle |
| it returns | 5.3 | 5.7 | 7.7 | 31 | 21 | 5 | 5 | 37 | a restarted machine |
