# The second timing layer on real machines

**The problem.** On the simulator [the second timing layer](timing-layer.md) was close to the first. Its first run with real processes,
`relief-300-wide` on 75 one-core machines, gave a wait of 12.7 s at p99, ten times the first layer's. The simulator's nodes read each packet
when it arrives and send each one when they stamp it. Real ones do neither, and every cause below comes from a node's own lateness.

| `relief-300-wide`, ms | wait p99, labels | without labels | split p50, labels | without labels |
| --- | --- | --- | --- | --- |
| The first layer (4681949) | 1,266 | 2,504 (62 evictions) | 1,301 | 2,158 |
| The second, as it first ran (21 evictions) | 12,749 | 13,312 | | |
| With the first three fixes | 2,235 | 2,160 | 2,157 | 2,254 |
| With the two below (e41aabf) | 1,558 | 1,533 (1 eviction) | 1,625 | 1,486 |

So the second layer is now well ahead without labels, and still about 300 ms behind with them. The rule for young links, below, came after the last row, and has not run on these machines.

Each figure is one run. The machines are virtual, their processors differ by up to a factor of two, and their traffic goes through tunnels that use the same core.
The build with the first three fixes carried extra logging.

## The first three fixes

1. **Datagrams were stamped earlier than they had arrived.** One such sample passes for the path's least delay, so that a far peer looks near, or every later packet looks queued. `Intake` now never backdates one.
2. **A node's own slowness was read as congestion,** and gossiped to its whole site. What waited in its socket, or between stamp and wire, is now no sample (`Protocol.waited` and `heldUp`).
3. **A site that was found after the view never took effect,** since the tree follows the roster. Such a member then asked for a view. [It now hangs from a near member instead](timing-measurements.md#options-that-lost).

## Pressure is not a reason to wait longer

Splits still took 2.2 s. We suspected the memory of outages from the cold start, an inflated span, false congestion and pressure, and had a build log the terms of every verdict.
At the cuts the remembered outage was back at its floor, the span was under 120 ms at p90, and no sampled node was congested. But the tolerance was 2 s, because each level of pressure (L14) added a fade.
On a core that is shared by four nodes and half busy, a node is often a few milliseconds late, so the median link was at level 2 or 3. Pressure tells how often a node is late, and not how late.

These runs are the scenario's first 150 s, which hold a greater share of faults, so they compare only with each other.

| ms | wait p99 | split p50 | needless views | evictions |
| --- | --- | --- | --- | --- |
| A fade for each level, as it was | 2,874 | 2,803 | 0 | 1 |
| The greater of that and the remembered outage; no rise during a silence | 2,213 | 2,106 | 4 | 2 |
| **No fade for pressure** | 1,781 | 1,492 | 0 | 5 |
| The same, and no memory of outages | 1,824 | 1,620 | 0 | 0 |
| No fade, no rise during a silence, and pressure puts off suspicion | 1,994 | 1,805 | 0 | 0 |
| That, and searches try only one member of each other site | 1,685 | 1,543 | 0 | 3 |

We first deleted the term. The memory of outages stays: it cost nothing at the cuts, and without it 45 links were given up during the cold start, against 2.
Putting off suspicion only put off the roll call, because the search then began too late to end before the verdict. Narrower searches look worth about 250 ms, but were not adopted, since cuts through a site need the wide one.

Deleting it was too much. The simulator's `cold-jvms`, which had kept every promise, then had 3 needless views and broke a deadline. The four needless views above also came from a stall of over a second as traffic began.
So the term stays on a link that is under 40 s old, or whose peer restarted within that time. With that (62afd70) `cold-jvms` keeps every promise again. The price is slow splits in a link's first 40 s: the simulator's short `shared-cores` gives 1,701 ms at p99, against 874 in a build without the term.
On an older link the first long stall after a calm time is borne for only a fade or so.

## Nearness goes by the network alone

Cold JVMs seldom showed a round trip under 8 ms in their first 10 s, so groups without labels formed before their sites were found. Until a further view had mended that, many members took their own copy of each message through a 1 Mbit/s uplink.
One remedy was to hold back the first view while a node is pressed, which would have hidden the fault and slowed every start. We did not try it. The other is NTP's: each end takes its own time in the socket, and from stamp to wire, off the sample (`Transit`).
Timeouts still go by the whole round trip.

| `no-labels`, 60 processes in namespaces on 8 cores | wait p99 of each run, ms | needless views |
| --- | --- | --- |
| With the first three fixes, and earlier | 691, 3,389, 10,694 | |
| The same, just before this change | 547, 1,246, 3,859 | 0, 2, 4 |
| With it, ten runs | 564 to 834 | 0 |
| With all of the above (62afd70) | 484, 720, 1,152 | 0 |

Groups took 14 to 19 s to form in the five of those runs that we timed, against 13 to 17 s before. The first layer misses 946 messages in this scenario.

## The other scenarios, and what is left

In namespaces on 8 cores, with the first three fixes, the wait at p99 was:

| scenario | ms | |
| --- | --- | --- |
| `relief-60` | 920 | The first layer gives 714. Without labels it was 790. At e41aabf it is 1,081. |
| `overrun` | 3,859 and 4,672 | Two runs. |
| `quiet-radio` | 1,798 | |
| `narrow-radio` | 18,150 | It broke the deadlines 17 times. |
| `hot-group` | 13,645 | The machine was saturated. At e41aabf it is 14,298, with a needless view. |

`narrow-radio` has not been run again since. Of what a split still takes on 75 machines, about 1.1 s passes before the verdict, 0.2 s before the roll call, and 0.2 s in the view change.
Without labels the groups take 33 s to form there, against the first layer's 12 s, and we have not found why.
