# Keys on time

**The problem.** Of 300 random networks (seeds 1000 to 1299), four missed a deadline at 19e63bcf, and seven left a reachable member out of a view. `narrow-radio` failed on every seed.
Each was traced, frame by frame, on the simulator.

## The result

| the same 300 networks | failed | evicting | stretch p50, p95 | calm stretch p50, p95 |
| --- | --- | --- | --- | --- |
| 19e63bcf | 4 | 7 | 1.23, 4.20 | 1.95, 3.17 |
| d110eefa, with all other fixes up to then | 2 | 6 | 1.34, 4.80 | 1.95, 3.08 |

Stretch is a wait over what the network allows. B302's slower verdict should explain some of its rise, but was not measured apart.
**The aim of none is not met, and counts this small may differ by chance.** The four that failed now hold, and two others fail: a root's crash on dishes (1022) and fourteen leaves at 550 ms (1284). Of the six, only 1108 and 1280 evicted before; in 1280 one lost dial now does it.
`hunt-3520` fails none of 120 draws, against 30 of 234 in its baseline. `churn-on-dishes` and `quiet-radio` are still worse than theirs.

## Where the time went

| class | networks | what happened |
| --- | --- | --- |
| a second view | 1174, 1291, 1203 | The root left a thin uplink after the merge ([B875](bugs/B875-handover-takes-a-second-view.md)). |
| roll call | 1238, 1013 | The root sought known leavers one by one (B845). In the other a head put its answer off for 5 s, probably for R7, which has since moved. |
| finding each other | 1280, 1108 | A search gave up on the living ([B876](bugs/B876-searches-give-up-on-the-living.md)). |
| finding each other | 1041, 1178, 1230, 1071 | A cut of under 2 s healed, or a third node crashed, inside the roll call. **Not mended** (B62). |
| queue | `narrow-radio` | Chatter ([B874](bugs/B874-chatter-on-narrow-uplinks.md)), on uplinks that the load already fills to 80%. |

## The handover

| option | the survey's radio and satellite networks: failed, evicting | `thin-root` | network 640172 |
| --- | --- | --- | --- |
| after the merge, as it was | 4, 7 | 3 of 10 draws failed when it was built | a heal of 17 s |
| undone, but for the hourly renewal | 0, 3 of 212 | 4 of 6 seeds fail | 686 messages missed |
| **before the merge** | 2, 4 of 229 | 0 of 5 seeds, 1 of 10 draws | holds |

The second and third rows include B874, and the third B302's slower verdict. Undoing it looked best until the networks that it was built for were played.
With merges alone, a thin node that is the root only while a better one is down never hands over, and `StarvedMemberTest` confirmed 8,000 sends where it had 9,300. So a loss in a run of faults counts too, on short paths.

## Narrow radios

These are runs of `narrow-radio` on seeds from 101. The counts swing by a third between equal versions, so the single changes of B874 were not measured apart.

| version | seeds | missed deadlines a run | needless views a run | wait p99, s |
| --- | --- | --- | --- | --- |
| before | 6 | 8.8 | 3.7 | 14.8 |
| fewer beacons and probes, no false routes | 12 | 5.3 | 0.3 | 9.7 |
| and fewer dials | 15 | 6.2 | 1.0 | 8.8 |
| that, half the least window, and no gain beyond use: not kept | 15 | 6.7 | 0.9 | 9.5 |
| all of B874 and B876 | 15 | 4.5 | 0.5 | 8.3 |

On the fresh seeds 201 to 205, `behind-nats` and `narrow-radio-hub` hold on all five, and `narrow-radio` on two.

**It still fails on most seeds** (B71). When a root crashes, its seven children's probes, their messages in flight and their attachments bring 13 kB a second to a site that takes 8.
Nothing limits what many senders together put on one way in. A share that the receiver advertises would, and was not built.

## A second sorting

At 6fe832c5 two of the 300 networks failed, and seven evicted. Seven of those nine were traced.

| class | networks | cause |
| --- | --- | --- |
| finding each other | 1049, 1280 | [One lost packet ended a search.](bugs/B1081-one-lost-probe-ends-a-search.md) |
| finding each other | 1244 | [Members were still sure of a dead root.](bugs/B1082-sure-of-a-dead-root.md) |
| finding each other | 1108 | [One search starved the others.](bugs/B1083-a-wide-search-starves-the-others.md) |
| finding each other | 1284 | [Orphans went back to leavers.](bugs/B1084-orphans-go-back-to-leavers.md) |
| roll call, then queue | 1013 | A head declined a call that it had had from a leaver (B225). **Not mended.** |
| roll call | 1107 | Short cuts recur inside a roll call (B62). **Not mended.** |

| on the same networks | failed | evicting | stretch p50, p95 |
| --- | --- | --- | --- |
| 221 with radio or satellite links, at 6fe832c5 | 2 | 5 | 1.51, 5.06 |
| with those fixes, and early forms of B879's and B1082's | 3 | 3 | 1.49, 4.77 |
| 133 with satellite links, at 6fe832c5 | 2 | 2 | 1.55, 5.08 |
| at 767d2fdb | 3 | 1 | 1.53, 4.49 |

**Each cause is real, but the counts have not moved beyond chance.** Other networks now fail: 1049, 1190 and 1254, by up to a second. They were not traced. In 1086 a root stays on 129 kbit/s, probably since the wide sites take its queue for their own limit, and sends wait 100 s (B28).

`narrow-radio` failed 18 of 20 seeds, against 16, though with 64 broken promises against 97. In one late heal a lost answer waited 2.8 s for its repair, since the link's round trip still remembered a queue. Repeating such a frame after a second has not been measured.

## The last count

All are from the simulator. The plain survey was not run again.

| | commit | failed |
| --- | --- | --- |
| rough, flooded networks 5000 to 5055 | 0970123c | 1 of 56, and none evicts |
| `slow-radio-2` | 0970123c | 1 of 1,000 draws |
| `hunt-3520` | 0970123c | 0 of 40 draws |
| `nat-late-heal` | 0970123c | 0 of 40 draws |
| `nat-unsettled` | 0970123c | 3 of 40 draws ([B1290](bugs/B1290-a-guest-holds-a-roll-call.md)) |
| `behind-nats`, seeds from 901 | 7323ad43 | 0 of 5 |
| `narrow-radio`, seeds from 901 | 7323ad43 | 5 of 5 |
| `narrow-radio-hub`, seeds from 901 | 7323ad43 | 0 of 5 |
| `slow-wifi`, seeds from 901 | 7323ad43 | 0 of 3 |

Network 5053 has ten sites on 348 kbit/s and 572 ms. It misses 1,067 messages, and looks like B205; it was not traced.
No draw of `slow-radio-2` stood still. The one that failed had a false verdict, and every send had an outcome.
