# Leaves rest, parents do not, and what a burst is made of

**The problem.** With [the event-driven engine](event-engine.md), real `relief-300` cost 0.086 cores a node and filled its machine. The simulator, where work is free, gave a third of the real wait.

**The methods.** *Small* is 31 to 42 real nodes on five cores of a busy machine, each with about the load of a node of `relief-300`. *Short* is all of `relief-300` on 32 cores of its own, with its eight events pressed into 64 s.
Its p99 is therefore higher than the full scenario's. The host of those 32 cores often withheld a fifth of them, which doubles every wait, so only pairs of runs without that are quoted.

## What a node pays for

With a fixed interval for each sixth of the nodes of one small run:

| interval, ms | 5 | 10 | 24 | 39 | 54 |
| --- | --- | --- | --- | --- | --- |
| thousandths of a core | 86 | 71 | 50 | 36 | 36 |

That is about 28, and 0.45 ms for each wake-up. The old law went by a node's own load, so it had things backwards. Heads, which are few, rested longest, though a message waits for them six times. Leaves, which are nine in ten, hardly rested.

## What each change gained

| change | by itself |
| --- | --- |
| The interval goes by the load for each member served (L14); early calls need no spare processor (A10) | Short, two seeds: 0.088 to 0.068 and 0.082 to 0.061 cores; p50 348 to 280 and 271 to 220; p99 1,602 to 1,315 and 1,150 to 1,059. Simulated `surge` on one-core machines: p99 4,490 to 1,723, cores 62 to 52% busy. |
| The lab asks for the status without the groups | The status had been 30% of a simulation with many views. Real nodes showed about 0.003 cores, together with other changes. **This lightens the workload, and makes no node cheaper.** |
| No signatures on a flood after a pause, or when all groups begin at once (O7) | Small, the first second's p50 and p99: 947 and 1,635 before; 572 and 922, and 303 and 572, after; 428 and 672 with no signing at all. |
| An idle register rests; only a view's new members are looked at; three scans fewer | Not timed alone. They were about 8% of a profile. With a wider drill, one short pair gave 0.070 to 0.068 cores, and no shorter wait. |
| A second level in sites of 17 to 31 (T2) | Small, one site of 27 with three parents below its head: the head fell from 0.315 to 0.149 cores for the same total, and messages over 500 ms from 5,422 to 4,130. Short, three seeds: p99 883 to 1,024, 1,803 to 1,375, and 951 to 938; p50 212 to 236, 283 to 261, and 215 to 229; the busiest node 0.37 to 0.26 cores. It costs on a machine with room and pays on a full one, so we kept it. |
| `SCHED_BATCH`, so that a node which is woken does not push its waker off the core | The same run, lab included: 0.076 to 0.068 cores, p50 284 to 210, and 3,006 over 500 ms. One heal took 3.3 s, which was not traced. |

## A burst

All nodes meet a fault, or the first traffic, at the same moment. With a third of the machine free, each 10 ms of work at every node adds about 200 ms to the wait.
A split or a heal of 15 groups cost a small run's node 35 ms beyond a calm one. Roll calls took 20, of which cryptography was 5; further turns of the groups took 14; compiling took 10; and batching won some back.

## Wrong guesses, and what was not kept

- **That the first second was slow start.** Without it, and with a backlog of 1 MiB, that second was no better. It was 330 signature checks at each node.
- **That lateness should count as a reason to rest.** A test's network that moves in steps of a millisecond then made every node rest. Only work counts now.
- **Resting twice as long** saved a seventh of the processor time and no wait.
- **Letting the other side of a merge carry on,** with its sequencer stopping at its own answer. By hand, it gains nothing: what a member sends after the call reaches it would reach that sequencer after its answer anyway. Only a cut outside the terms would help.
- **Carrying on through every call for a loss.** `churn-1000` is open 54% of the time at four events a second, because a joiner is nearly always waiting, and a prepared view then does not fit. This would meet the bar of 75%.
  But the root would keep each verdict from the group for a whole roll call, and promise 5 is worth more. Not built.
- **Spreading a heal's merges over two seconds** would keep the machine from filling, and leave the sides apart for longer. Not built.
