# Past runs against JGroups

**Harrow's figures here are from its first timing layer, and have not been repeated since.**

[`dev/alternatives/jgroups`](../dev/alternatives/jgroups) puts JGroups 5.5.7 behind Harrow's client socket, so the lab runs both on
the same scenarios with the same checker: one JVM to a node, a channel to a group, total order and encryption. JGroups is
tuned for each network and told every address and roster. Harrow has its defaults and at most eight addresses.

**JGroups delivers sooner on a clean local network.** At 75 and 100 members its median is 5 to 9 ms where Harrow's is 14 to 20,
and its p99 is a half to a fifth of Harrow's. It lets a member in sooner (72 to 81 ms against 85 to 90), and in `relief-60` its median
delivery is 9 to 15 ms lower. In `first-split` its delivery p99 is lower with two seeds of three. It has less to do: a join keeps the
old key, no view is flushed, and the coordinator sends every copy itself.

**Harrow wins on cuts, loss, size, cost and safety.** In `relief-60` it splits twice as fast, and its slowest heal is about a third of JGroups', on an
eighth of the packets and under a tenth of the CPU, although JGroups never changes its key there. (Slower timers halve its packets, and its splits then take 3 s.)
With 300 members in one group Harrow heals in
0.3 s or less, where JGroups takes 3.6 s or more and once missed the 10 s. JGroups formed no group in `relief-300`, nor its largest in `satellite`.

![Split, heal and delivery times of each run](results/jgroups-times.svg)

![Packets and processor time of each run](results/jgroups-costs.svg)

## Figures

JGroups ran with the lab of 1356345, on a 32-core virtual machine that ran nothing else. Harrow ran in turn with it then, and again at e8de64d, which is shown. That was on another
such machine, so compare processor times with care: Harrow's have differed twofold between machines. A cell is seeds 1 / 2 / 3, each run once. [Every run's figures](results/jgroups.csv) are kept; its whole report is not.

```sh
dev/alternatives/jgroups/compare measure /tmp/both >>journal/results/jgroups.csv                       # 35 minutes
dev/alternatives/jgroups/compare measure /tmp/harrow --systems harrow >>journal/results/jgroups.csv    # 16 minutes
dev/alternatives/jgroups/compare draw                                    # prints these tables and redraws the plots
dev/alternatives/jgroups/lab scenarios/relief-60.toml relief /tmp/one    # one run: SCENARIO TUNING OUT
```

| scenario | what it is | JGroups' [tuning](../dev/alternatives/jgroups/tunings) |
| --- | --- | --- |
| `first-split` | 12 nodes at 60 ms: a cut, a crash and a leave | `quick` |
| `rekey-75` | 75 nodes at 4 ms: its "splits" are polite leaves, and its "heals" joins | `thrifty` |
| `relief-60` | a fifth of `relief-300`: 10 groups at 80 ms and 0.5% loss | `relief-quick-fixed-key` |
| `lan-100`, `lan-300` | one group on perfect links, cut in two twice | `lan`, `crowd` |

Times are in ms. Delivery is measured away from faults.

| scenario | system | split p50 | split max | heal p50 | heal max | delivery p50 | delivery p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first-split | harrow | 744 / 833 / 683 | 908 / 910 / 752 | 282 / 295 / 302 | 481 / 472 / 801 | 41 / 44 / 72 | 100 / 91 / 102 |
| first-split | jgroups | 1,206 / 1,159 / 1,261 | 1,248 / 1,274 / 1,457 | 313 / 361 / 287 | 1,188 / 1,184 / 1,222 | 62 / 62 / 34 | 116 / 69 / 72 |
| rekey-75 | harrow | 48 / 49 / 53 | 265 / 205 / 330 | 85 / 90 / 89 | 94 / 98 / 93 | 20 / 19 / 20 | 36 / 35 / 35 |
| rekey-75 | jgroups | 150 / 155 / 157 | 222 / 323 / 362 | 81 / 72 / 75 | 96 / 93 / 98 | 9 / 9 / 9 | 16 / 17 / 17 |
| relief-60 | harrow | 755 / 776 / 763 | 936 / 956 / 950 | 584 / 584 / 547 | 836 / 815 / 756 | 106 / 110 / 107 | 131 / 134 / 134 |
| relief-60 | jgroups | 1,693 / 1,771 / 1,709 | 2,088 / 2,112 / 2,032 | 1,508 / 1,583 / 1,376 | 2,228 / 2,601 / 3,516 | 97 / 96 / 92 | 348 / 342 / 332 |
| lan-100 | harrow | 686 / 687 / 696 | 886 / 889 / 888 | 113 / 96 / 86 | 189 / 118 / 165 | 14 / 14 / 15 | 214 / 194 / 223 |
| lan-100 | jgroups | 1,352 / 1,332 / 1,436 | 1,529 / 1,514 / 1,562 | 1,586 / 1,726 / 1,741 | 1,712 / 1,749 / 1,910 | 6 / 5 / 5 | 54 / 51 / 42 |
| lan-300 | harrow | 712 / 873 / 710 | 918 / 932 / 889 | 139 / 234 / 114 | 271 / 263 / 169 | 19 / 19 / 18 | 217 / 208 / 181 |
| lan-300 | jgroups | 3,523 / 4,346 / 3,501 | 4,332 / 4,618 / 4,028 | 3,606 / 3,645 / 4,681 | 4,939 / 4,648 / never | 53 / 38 / 31 | 245 / 142 / 165 |

Packets a second and cores are for one node, MB for the largest, and "busy" is the machine's mean, in per cent.

| scenario | system | packets mean | packets max | cores | mb | busy |
| --- | --- | --- | --- | --- | --- | --- |
| first-split | harrow | 96 / 86 / 77 | 190 / 198 / 196 | 0.018 / 0.018 / 0.020 | 73 / 73 / 73 | 9 / 8 / 10 |
| first-split | jgroups | 169 / 171 / 169 | 294 / 266 / 257 | 0.072 / 0.069 / 0.066 | 76 / 75 / 76 | 67 / 73 / 57 |
| rekey-75 | harrow | 91 / 90 / 89 | 575 / 571 / 566 | 0.017 / 0.018 / 0.021 | 73 / 73 / 72 | 12 / 12 / 14 |
| rekey-75 | jgroups | 183 / 182 / 185 | 3,798 / 3,719 / 3,630 | 0.053 / 0.052 / 0.052 | 76 / 75 / 76 | 49 / 51 / 50 |
| relief-60 | harrow | 236 / 249 / 209 | 1,032 / 1,084 / 918 | 0.021 / 0.025 / 0.025 | 75 / 75 / 75 | 4 / 5 / 5 |
| relief-60 | jgroups | 1,886 / 2,205 / 1,469 | 4,340 / 4,069 / 2,736 | 0.334 / 0.364 / 0.291 | 97 / 93 / 89 | 73 / 76 / 61 |
| lan-100 | harrow | 90 / 90 / 87 | 783 / 779 / 755 | 0.018 / 0.018 / 0.022 | 73 / 73 / 72 | 10 / 10 / 11 |
| lan-100 | jgroups | 669 / 670 / 668 | 3,038 / 4,173 / 4,031 | 0.138 / 0.138 / 0.135 | 77 / 78 / 80 | 58 / 57 / 56 |
| lan-300 | harrow | 84 / 84 / 83 | 1,584 / 1,610 / 1,594 | 0.015 / 0.016 / 0.015 | 75 / 74 / 74 | 14 / 15 / 14 |
| lan-300 | jgroups | 453 / 455 / 422 | 6,967 / 7,463 / 6,869 | 0.087 / 0.087 / 0.081 | 141 / 128 / 121 | 83 / 83 / 77 |

Broken promises, missed messages and needless views; [see the method](../docs/jgroups.md#what-the-adapter-says-for-jgroups) for what they mean for JGroups.

| scenario | system | keys | order | deadlines | missed | needless |
| --- | --- | --- | --- | --- | --- | --- |
| first-split | harrow | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| first-split | jgroups | 17 / 15 / 18 | 17 / 11 / 13 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| rekey-75 | harrow | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| rekey-75 | jgroups | 26 / 19 / 20 | 2 / 0 / 5 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| relief-60 | harrow | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| relief-60 | jgroups | 330 / 351 / 302 | 1,124 / 1,384 / 894 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| lan-100 | harrow | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| lan-100 | jgroups | 36 / 47 / 26 | 15 / 9 / 30 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| lan-300 | harrow | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| lan-300 | jgroups | 22 / 20 / 21 | 40 / 479 / 378 | 0 / 0 / 1 | 0 / 0 / 0 | 0 / 0 / 1 |

`first-split` ran beside `relief-60`, and `rekey-75` beside `lan-100`, for both systems, so JGroups' smaller runs had the busier neighbour.
During the first seed the host withheld about 0.9 cores from JGroups' runs; otherwise it withheld about 0.1 at most.

## At 300 members

- **`lan-300` is at the edge of what the machine holds.** JGroups' nodes took 24 to 26 cores, and the machine was over 90% busy for 15 to 34 of
  the seconds, so its times there are partly the machine's. Every member sends heartbeats to every other, so quicker timers would need more cores. With seed 3 the
  group had not come together again 10 s after the first cut ended.
- **`relief-300` is beyond it.** With slow timers and a fixed key it filled all 32 cores, and none of the 45 groups formed in 120 s (one run, at 0866cc3).
  That says what it costs, not what it would do on 300 machines. [Harrow runs it](past-performance.md) on half of this one.
- **`rekey-300` cannot compare them.** A site has one thread of the lab's delay line, which lost millions of JGroups' packets. `lan-300` takes its place.

[The journal](jgroups.md) has these runs and the other tunings tried. "Never formed" is not proof that no tuning can.

[docs/jgroups.md](../docs/jgroups.md) describes the adapter and its stack.
