# What idling and searching cost

*Superseded by [the second timing layer](timing-layer.md): heartbeats and searches now follow the budget for the uplink (L6, T8). The rule numbers below are those of ebea54a and before.*

**The problem.** On `quiet-radio` (400 kbit/s uplinks) the first version averaged 98 kbit/s, dropped 33%,
made 74 needless views and took 22 s to heal. Counting packets by kind showed that messages were almost none
of it.

| step | kbit/s | worst heal |
| --- | --- | --- |
| probes every 16 ms on every overdue link | 98 | 22 s |
| probes paced by the link's traffic | 81 | 12 s |
| one end leads the heartbeat; searches knock on sessions rather than dial | 50 | 6.5 s |
| no second copies on idle links | 48 | 6.0 s |

A site is an end of about 80 far links, so hard probing alone was more than its uplink: the probes made the
silence that they were looking into. An isolated site dialled 1.3 Mbit/s into the cut, and all of that met
the uplink at the heal.

**A later relapse** (splits of 6.5 s) came when the directory's root happened to be in the isolated site:
every node told all its neighbours at the very moment of the rekeys. Far neighbours now hear in turn.

**The trade.** An idle link is given up after about 3 s rather than 0.7. That is most of the 5 s, and it is
why `merge-storm` and `quiet-radio` pass with little room. The mean is at the bar too: 43 to 53 kbit/s over
four seeds.

**Not built:** watching a site from only a few nodes, as first planned. It cannot see a cut that ignores
sites, so each tree edge would still need its own heartbeat within the deadline.
