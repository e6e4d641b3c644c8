# B1080: nodes that first started together began with cold code

**Found by** a model, timing `relief-300` against 7f75c2a6.

**How it showed.** Its wait p99 on real processes rose from 0.7 s to between 1.4 and 1.9 s. The slow messages were those of the first seconds, before any fault.

**Cause.** [B873](B873-drill-outlasts-a-heal.md) stopped the drill after 4 s at every start. With nine nodes to a core, that is a fifth of what it needs.

Three fixes were suspected. These are one run each, in ms. The real runs are the first 58 s of `relief-60`, with 48 nodes on five cores and 1,100 messages a second.

| | 7f75c2a6 | 19e63bcf | 6fe832c5 | that, with the whole drill |
| --- | --- | --- | --- | --- |
| `relief-300` on the simulator at a tenth of its load, wait p99 | 406 | 398 | 462 | |
| its calm wait p99 | 196 | 196 | 198 | |
| its slowest heal | 732 | 812 | 1,685 | |
| real processes, wait p99 | 682 | | 3,379 | 848 |
| their calm wait p99 | 658 | | 3,786 | 774 |

So the drill explains most of it. The rest is probably B302's later verdict. Heals are later, as B522 would make them, but sends go on while they wait.

**Fix.** The 4 s hold only for a node that has run before. No group misses a node that has never run, so it plays the whole drill, for 40 s at most.
*Cost:* on a slow or crowded core, a device's first start is as slow as it was at 7f75c2a6. So is one after its credentials' directory was replaced along with its state.

**What went wrong.** At first only the state directory told. A tester, a model, emptied that on an eighth of a core, and the heal took 12 to 14 s. A node now also leaves an empty file, `has-run`, beside its credentials.

**Test.** `WarmUpTest.aFirstStartPlaysTheWholeDrill` and `soDoesOneWithAnEmptiedDisk`.
