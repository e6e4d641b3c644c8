# B118: a device of another group can stop a group that it was not granted

**How it showed.** It is what remains of B37 and B39. A device that shares any one group with a node can throttle that node's site, or load the links that both groups use.

**Cause.** The site and its uplink serve all of a node's groups, and the node believes any peer that is granted one of them (D6, L15).

**Fix.** Only in part. A queue or a loss that a peer of only some of the node's groups shows is left out while other far links report, and show none (L15).
The cost falls on fleets with unlike grants: a node may notice congestion a heartbeat later, when a second link shows it.

**Tried, and undone.** News of the uplink (D6) was believed only from a peer that is granted all that the node is. That stopped the lie, but honest neighbours with unlike grants no longer shared their limit: on 128 kbit/s, one message of 30 kB from each of six ended all their views.
Taking such a neighbour's word as a warning, which divided the rate that a link starts at, mended that on the simulator. On real processes groups still split in three runs of six, and 6 messages of 36 were `unknown`.
With every neighbour believed again, none of 36 was `unknown`; one group split, and its message was `partial` (B94). A fault in plain use is worse than the attack, so both changes are gone.

Two milder rules were built later, for news from a peer that lacks some of the node's grants. One raised its figure to 64 kbit/s, and the other never let it lower the capacity. Under a lie ten times a second the site still counted as congested with either, since sharing that is the point of D6.
Nor was there anything for them to gain in that run: with both and with neither, all 299 messages arrived, at up to 300 kB a second, because the capacity never falls below what the node has itself delivered. On an honest uplink that had fallen to 19 kbit/s, the second rule delivered 78 and 68 messages in two draws, against 98 and 65. Neither was kept.

**Still open.** One such device that passes for near can throttle the site by false news. From afar two bear each other out, and so does real trouble on any other link. To ask for more witnesses would leave a node with few links blind to a full uplink. The loading of a shared link is B52.

**Test.** `OtherGroupTest`. Its `aDeviceOfAnotherGroupCannotThrottleTheSite`, `norByWayOfANeighbour` and `norTwoThatBearEachOtherOut` are expected to fail. `LargeMessageTest` has the six honest neighbours.

**Found by** review.
