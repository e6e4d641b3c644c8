# B2161: a crew on a slow local network can stay two sites (open)

**Found by** `SlowWifiTest.aLocalNetworkIsFoundIfItIsWiderThanTheUplink`, at draw 3 of its first case, once an unrelated change had shifted the draws.

**How it shows.** Four unlabelled nodes share a local network of 1 Mbit/s and an uplink of 256 kbit/s. After 30 s they name two sites. That happened in 12 of 800 draws, and in 10 of 800 at f077f998, so the bug is older than that change.

**Cause,** from three draws. Such a path passes only if its packet train overtakes one to another site (D12). A node first compares the two after 5 s, and then waits twice as long each time, so it has three tries. A try is lost if the node has no lively link to another site just then. Others failed while a neighbour was testing too.

**Not tried.** A node could wake a link to another site before it compares, and neighbours could spread their tries. Nobody has measured how long the two sites last.

**Test.** That case, at its older rate.
