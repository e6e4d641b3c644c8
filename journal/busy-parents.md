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
| far couriers whenever the processor is full | Built, in three lines ([the patch](../dev/alternatives/couriers-for-the-processor.patch)). It gained nothing once the pace was mended, and cost 5% more packets. |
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

## What still fails: a site that restarts under traffic

The scenarios are in [results/busy-parents](results/busy-parents), and ran with `one-core.toml` and a `lead_s` of 42 or 50, or 20 for `site-restart`.
At c0d69091 `storm-short` missed nothing. But its wait p99 was 13.9 s, 26 deadlines were broken and 5 views were needless, on cores that were 59% busy. The ten examples in its report all followed the restart of two sites.
Even the faults during the surge had a p99 of 2.6 to 5 s. It took over 40 core-minutes. `site-restart` shows the same fault in three.

A trace of its slowest machine, where each cold node has a tenth of a core, showed three things.

1. The node drowns in what comes in: 700 packets a second, against 100 that it sends. Its peers gather for 55 ms at most, and a quarter of their packets were second copies or repairs. A cycle takes a second, and each hop of a roll call takes two.
2. It does not find its site, so all its 72 peers are far, and it can delegate to none. The simulator may be to blame: it tells a node how late a packet leaves without counting the turns of others, where a real node reads the clock.
3. Its siblings read 56 to 65% busy, which is just too much to be given children.

| single runs | slowest heal, s | needless views |
| --- | --- | --- |
| as it was | 16.3 | 9 |
| peers gather for 200 ms for a node whose cycles take over 80; a delegate need only be 20 points less busy | 17.0 | 5 |
| that, no second copies to or from such a node, and a truer lag in the simulator ([the patch](../dev/alternatives/starved-nodes.patch), on 691ceb3b) | 12.7 | 3 |
| that, and an overloaded node without a site ranks lower | 16.0 | 10 |
| that, with 400 ms | 12.1 | 2 |

None keeps the deadline, and two runs of nearly the same code differ by 4 s, so none was adopted. `slow-restart` failed under 2 seeds of 6 at 802e94a8, 3 of 4 with the patch, and 10 of 10 at 2bdc12ee.
Not tried: letting a saturated node put off the messages of the groups that it has joined until the others have their views.

## Two faults found on the way

- **A crowd's installs met on one uplink.** The directory sent the joiners of every site to the same few rivals, and one site sent thirteen lists of 9.7 kB at once. Joiners now greet their own site first, which took `crowd-3`'s mean wait p99 from about 1,550 to 1,166 ms over twelve draws.
  Making the root wait a round trip for more joiners gained nothing. One draw still fails, in which the root takes its uplink of 250 kB/s for 33.
- **Waiting until an overrun child has caught up** kept the lead short behind a link that had slowed, but made floods on lossy paths of 600 ms miss a thousand messages. It now applies only behind a deep queue.

## The question for real machines

The simulator showed a milder collapse than the machines did, and its division of a packet's cost among wake-ups, packets and bytes is a guess. One large machine cannot run 1,000 nodes at this load.
So: **does `storm-1000` hold on 250 one-core machines, and does a real node on a shared core read its load as the simulated one does?**
It was asked once [the restart](starved-nodes.md) had been mended: see [the runs](storm-1000.md).
