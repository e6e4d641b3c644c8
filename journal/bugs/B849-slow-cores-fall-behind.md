# B849: large, busy groups fall behind on slow cores

**Found by** `storm-4000` and `storm-1000` on [many machines](../deep-trees.md).

**How it shows.** In `storm-96`, the busiest groups' sends wait about a minute through a run of crashes. In `hot-300` they waited 10 s, and [now 3 to 5](../spreading-a-backlog.md).

**Cause.** The mean core is 85% busy, and a few are full. A group goes at the pace of its fullest machine, and every fault leaves a backlog for which there is little room. [The starved head](../starved-head.md#larger-cases) has the figures.

**Still open.** [Forwarders](../forwarders.md) are now chosen by their machines, and [a quarter of the storm](../quarter-runs.md) misses nothing, with a wait p99 of 4.1 s. A root's site is still drawn by a hash, and a site whose machines are all full still holds its groups back. [The later runs](../where-time-goes.md) say how far `storm-4000` has come.

**Test.** `SlowCoresTest` is expected to fail on the waits of `storm-96`. It also requires that `storm-96` misses no message: `7f75c2a6` missed 2,134, and four seeds now miss none.
