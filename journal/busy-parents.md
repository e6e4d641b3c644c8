# Busy parents: move the edges, and not the copies

**The problem.** Places in a tree went by hash, and a parent sent up to 40 copies of a message whatever its processor could bear. With 1,000 nodes on 250 one-core machines that were half idle,
one group of 300 at 1,200 messages a second fell minutes behind. By [the simulator's prices](simulated-machines.md) a child of that group costs its parent 3.4% of a core, a quarter of it for what the child sends up.
A head with 19 children on a slow machine needs nine tenths of a core that it shares with three other nodes.

## Options

| | why or why not |
| --- | --- |
| a narrower tree for all | It cured `busy-root` in a trial, but adds a level to every roll call of every group. [It was tried on real machines](many-machines.md), and moved the work to other slow ones. |
| near couriers, as between sites | Not built. Only the copies would move, and every pair in a site would need a busy link. |
| each member's capacity in the roster | Not built. Every change of load would cost a view. |
| far couriers whenever the processor is full | Built, in three lines ([the patch](../alternatives/couriers-for-the-processor.patch)). It gained nothing once the pace was mended, and cost 5% more packets. |
| **the parent sends children to a sibling** (T13) | Chosen. A member could already move without a view (T3), and no frame is sent until a node is overloaded. |

## What each change gave

These are single runs on the simulator. `surge` has 156 nodes in 12 sites on `one-core.toml`'s machines, and 31 groups. One of them has 84 members and 1,200 messages a second through a split, a crash and their ends.

| wait p99, ms | `busy-root` | `surge` |
| --- | --- | --- |
| before | 2,792 missed | 30,746 on a variant of 180 nodes |
| children are handed on | 306 | 11,302 |
| that, and far couriers | | 3,546 |
| children are handed on; the pace rises at once; a parent of four or fewer waits until 90% | | 1,634 |
| that, and far couriers | | 1,659 |

**The pace was half the fault.** A view with newcomers begins with a backlog of 24 KiB, and its pace was an average over a second. After a merge the busy group numbered 180, 215 and 970 messages in its first three seconds,
while 1,200 a second were offered. Each sample already spans a whole round of stability, so it is a true delivery rate, and can be believed at once as BBR does. It still is averaged while a far link is congested.
Remembering each site's pace over a split was considered. It would save one round more, and was not built.

## Wrong guesses

- **That a peer's pressure level would say who has room.** On a core that four nodes share, nearly all are at level 2 or 3. A first version that went by lateness shed 363 times in 40 s, and took the mean machine from 44 to 53%. The parent now asks.
- **That a starved node knows that it is.** With a twenty-fifth of a core, a real root's cycles took half a second. Each was taken for one pause, and it read 9 to 47% busy, so it stopped at five children, and the bottleneck was named wrongly.
  Counting repeated pauses in full took the wait p99 from 27 to 16 s. Nothing was missed either way, against 11,497 messages before. Both ran on a machine that was otherwise full.
  What is left is that any member of that group needs about 7% of a core, and a send is stable only when every member has it.

## The question for real machines

The simulator showed a milder collapse than the machines did, and its division of a packet's cost among wake-ups, packets and bytes is a guess. One large machine cannot run 1,000 nodes at this load.
So: **does `storm-1000` hold on 250 one-core machines, and does a real node on a shared core read its load as the simulated one does?**
