# From 300 machines to 1,000

*Partly superseded by [the second timing layer](timing-layer.md), which replaced the links, the mending of trees, spreading and admission. The rule numbers below are those of ebea54a and before.*

**The problem.** 10 machines held. 75 broke the promise on deadlines twice, and 300 broke it once and then eleven times,
so the full size was not started. We blamed a path that stalls and a head that fills its machine. Both were inferred from
views alone, and both were only half right. The second time, nodes logged each verdict, each late echo and their own lateness,
in a build made for the purpose, and each machine sampled its processes once a second. That showed four causes.

## A machine's whole network freezes

For half a second every path of one machine was held up while its nodes ran on. So no sibling can vouch for it, and it looks
like a crash until it ends. Earlier probes had seen up to 1,001 ms. Learning from one's own late echoes (L9) cannot help,
since any one node hardly ever sees one; it is the network as a whole that always has one somewhere.

| option | why not |
| --- | --- |
| a longer verdict for all | the wait in `relief-300` is mostly the verdict |
| spread news of stalls | one cold start would make a small network slow for minutes |
| count the members of one's groups | at 4,000 nodes some know only 289, as many as in `relief-300` |
| **count the network along the backbone** (D5, L13) | chosen; SWIM's timeouts grow in the same way |

On `frozen-machines`, 2,400 simulated nodes, needless views fell from 58 to none, and the median split rose from 1.3 to 2.0 s.
**The count takes about 20 s from a cold start.** Without its lead of 30 s that scenario made 44 needless views, all before then.
Networks of up to 512 nodes gain nothing, and are as open to a freeze as they were.

## A busy node excused itself for ever

A node does not hold against its peers the time for which it did not run. A busy one is a little late for every poll, and excused
each: its verdicts came after 1.8 to 2.4 s, where its peers' took 0.9. With a shared core in the simulator (`shared-cores`), a
split took 8.4 s; with a limit on excuses, 1.6 s.

## Saturation is a cliff

Half of a slow machine went on its packets, outside any node. Once the core was full, a node's cycle grew to 500 or 800 ms, its peers
doubted it and probed harder, and it was put out. These are single runs of `shared-cores` without its `[machines]`, one after another
on one set of 75 machines, some of them slow. The set grew slower meanwhile. The reports are in
[results/shared-cores](results/shared-cores), but for the fifth run's, which was read and not kept. In the eleventh, a
slip in merging these changes made every node under pressure throw.

| | needless views | busiest machine | most packets a second from a node |
| --- | --- | --- | --- |
| sites flat up to 31 members, then a fan of 12 | 14 | 100% | 3,066 |
| a fan of 4 | 33 | 100% | 1,741 |
| flat up to 12, then a fan of 7 | 4 | 100% | 2,206 |
| longer ticks for nodes that send much | 0 | 99% | 2,715 |
| those, and a fan of 4 | 15 | 92% | 1,275 |
| pressure (L14) | 0 | 84% | 3,100 |
| **pressure, and flat up to 12, then 7** | 0 | 83% | 1,851 |

Pressure at first eased by a step in 4 s. Since a view change can raise it on a healthy machine, it now eases in 0.9 s on a node
that is never late, unless easing has lately proved wrong.

**Wrong guesses.** That the head was the trouble: a narrower tree moved the work to more machines, added up to 16% to the mean packets,
and some of those machines were slow. And that several heads for a site would do it: in a model of the trees, which gave the
measured packets to within 4%, three heads added a quarter to the mean and took 2% off the busiest machine.

The narrower tree is kept for its bytes, which no tick saves. In that model of `relief-4000`, the nodes that send over 20 Mbit/s fall from 48
to 4. It costs `relief-300` a hop: on the simulator at a tenth of the load, the calm median went from 221 to 234 ms and the wait's p99 from 513 to 557.
So in the end it applies only to networks of over 512 nodes.

## The first second of traffic

Four nodes and the lab all compiled the path of a message at time 0, on one core. The first second's p99 was 2.7 s, and that alone
broke the bar on calm waits. Nodes now compile at their start what the training run compiled, which made it 1.2 s;
they do so only on one or two cores, since on a large machine it made `relief-300` slower. The lab rehearses,
which halved its own share of that second.

The simulator had no cold JVMs then. [It has now](cold-jvms.md).

## Cold paths

These were expected to be the worst, and at 300 machines were no trouble. A long verdict helps: the search for a new parent begins
at the first doubt, and so has over a second for its first packets.

## The result

[The full size](past-scale.md) met every bar at the first try. Its slowest probe inside a site took 1,174 ms, and nobody was put out.
