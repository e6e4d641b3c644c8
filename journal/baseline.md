# The baseline

Commit 3eaf341: the first version that runs every scenario end to end, marked before any work on speed. Later
versions are measured against it, in [past-performance.md](past-performance.md).

`relief-300` on simulated time, seed 2 (`./harrow lab run scenarios/relief-300.toml --on sim --out DIR`):

| ms | p50 | p99 | max |
| --- | --- | --- | --- |
| wait | 231 | 603 | 1,833 |
| calm wait | 231 | 394 | 582 |
| split | 852 | 1,010 | 1,046 |
| heal | 568 | 878 | 883 |

It is known to miss deadlines in `quiet-radio` (its probes fill the uplinks) and `satellite` (a
crashed root takes two views), and about one hunted seed in a hundred fails.

With real processes on a quiet 32-core machine, seeds 2, 101 and 102, measured later under a mended lab:

| ms | p50 | p99 |
| --- | --- | --- |
| wait | 249, 254, 243 | 980, 6,854, 1,055 |
| calm wait | 251, 256, 243 | 938, 9,165, 2,280 |
| split | 947, 945, 918 | 1,242, 1,488, 1,174 |
| heal | 620, 686, 634 | 891, 1,246, 983 |

When it was marked, only `first-split` had run with real processes.
