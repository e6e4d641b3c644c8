# Riding out freezes

Machines that freeze for up to a second should evict nobody, and `PatienceTest` says so. A node learns how long an outage to ride out from the ones that
its links survive (L9), but a leaf has too few links to learn of freezes before one costs a member. All numbers here are from the simulator.

| Patience of near links | `PatienceTest`, evictions | `cascade` at load 0.25, wait p99 | `frozen-machines` at load 0.1 |
| --- | --- | --- | --- |
| A fade, or what the node itself has learned | 4, 12 and 6 | 1,521 ms, on an earlier commit | not measured |
| A floor of two fades | 0 | 2,038 ms (2,360 on that earlier commit) | 11 evictions, 12 needless views, 5 missed deadlines, wait p99 1,995 ms |
| **A fade, or what the site has learned** | 0 | 1,102 ms | 27 evictions, 20 needless views, 9 missed deadlines, wait p99 1,827 ms |

The floor made every crash in every site wait half a second longer, even where nothing ever freezes. We chose to pool instead: `OutageGossip` floods the site with
any freeze that a node has seen or suffered (D6), so only sites that freeze pay. The scenario of `PatienceTest` with two sites evicts nobody on seeds 1 to 8.

**What it costs.** The first long freeze in a site is taken for a crash, and a site forgets within 40 s. In `frozen-machines` a site sees about one freeze a minute,
so many are a first, and the floor did better there. Neither keeps that scenario's promises: its freezes last up to 1.5 s.

**What failed.** Pooling alone still evicted 2 and 3 members in `PatienceTest`. An idle link sees only the end of a freeze, so the site learned of about 450 ms,
and then a busy link met a freeze of 750 ms whole. A freeze is now reckoned from halfway between the last answer and the first question that went unanswered.
