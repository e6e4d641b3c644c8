# Routes that look like queues, and jams that feed themselves

*Superseded by [the second timing layer](timing-layer.md): one path estimator and one congestion controller replace these rules (L2, L11). The rule numbers below are those of ebea54a and before.*

## A slower route (L16)

**The problem.** Hunts 3520 and 15255 missed a heal at 600 ms with megabytes in flight. I had blamed the order of a link, and meant to let calls overtake
messages. A trace of the pacer showed otherwise: it had fallen to 12 kB/s on an uplink with no limit. The round trip had risen, from 5 to 600 ms in one
and from 500 to 600 in the other, and for the 4 to 8 s that a floor is remembered the rise counted as a queue.

**The change.** A rise that is the same out and back, and as steady as the link was, for 600 ms, is a route. The floor starts again, the window
recovers, and a limit found in the last 2 s is forgotten. It is not believed on an uplink that is known to be thin.

**What failed.** Remembering a slower route more readily, for hunt 4316, made 6 to 8 of 64 `quiet-radio` seeds miss a split where none had: a queue of the
start was remembered as a route, and recognised in the next queue two minutes later. I suspected three other changes before I bisected. The memory now
lasts 30 s, and 1 of 64 misses.

## A jam (L17)

**The problem.** One `quiet-radio` seed in 48 left its cold start with one uplink full, and stayed so for 80 s. 1,650 probes a second were offered to an uplink that
carries 750: each lost probe brought quicker ones, then a verdict, then a search.

| 48 or 64 seeds on the simulator | collapses | formed in, median |
| --- | --- | --- |
| as it was | 1 | 18 s |
| after 3 s of standing queues, 4 knocks a second | 1 | 17 s |
| **10 knocks a second, and idle links probed every 600 ms** | 0 | 15 s |

The price is a later verdict on idle links in a jam, by up to 3 s. One collapse against none is thin evidence; the shorter forming is in every batch.

This rule has since been [replaced](collapse.md). It waited for queues to stand, and a queue that stands was soon no longer seen.

## Uplinks that the pacer could not see (L10)

In hunt 11932 the sites are 2 ms apart and their own links take 20, so the links that crossed the uplink counted as near, and were not paced. Now heavy loss is an
overflow even if few echoes show a queue, and a near link that loses much beside a queue is paced too. The second took that scenario's slowest heal, over 45 seeds,
from a median of 4.9 s and a worst of 11.2 to 3.4 and 9.0.
