# B540: on slow Wi-Fi no site was found, and the uplinks collapsed

**Found by** review, as the first half of [B70](B70-own-congestion.md). A tester, a model, then showed it on real processes.

**How it showed.** Fourteen crews of four, on Wi-Fi of 9 ms behind 1.2 Mbit/s, had 300 messages a second and no fault. 74 real nodes never confirmed 9,808 of 27,140.

**Cause.** Only a round trip under 8 ms made a link near. So each node was a site of its own, and each drew and relayed its own copies through the shared uplink.

**Fix.** Both ends of a slower link agree that it is near, from their subnet and from who is nearest (D12). [Finding slow sites](../slow-sites.md) has the design, its costs and the figures. The same real nodes now confirm all 27,140, with a p99 of 2.1 s.

**Test.** `SlowWifiTest`: six of its cases fail without the votes, and one without the rule for relayed ways. `hunt-848920` failed 93 draws of 100 in its baseline, and now fails none of 30.
