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
