# B1631: a starved forwarder keeps some children

**Open.** It came with [forwarders](../forwarders.md): shedding moved every child off a starved parent. In `StarvedForwarderTest` the parent's machine reads 60% busy, and two leaves stay with it. At 100% they all go.

The cause has not been traced. A node that is badly starved is meant to tell its groups that it is 100% busy, so its level may be lower at the moments when `Occupancy` samples it.
