# The baseline

The first version that runs every scenario end to end, marked before any work on speed. Later
versions are measured against it, in [docs/performance.md](../docs/performance.md).

`relief-300` on simulated time, seed 2 (`./harrow lab run scenarios/relief-300.toml --on sim --out DIR`):

| ms | p50 | p99 | max |
| --- | --- | --- | --- |
| wait | 231 | 603 | 1,833 |
| calm wait | 231 | 394 | 582 |
| split | 852 | 1,010 | 1,046 |
| heal | 568 | 878 | 883 |

It is known to miss deadlines in `quiet-radio` (its probes fill the uplinks) and `satellite` (a
crashed root takes two views), and about one hunted seed in a hundred fails.
