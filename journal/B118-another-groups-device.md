# B118: a device of another group can stop a group that it was not granted

**How it showed.** It is what remains of B37 and B39. A device that shares any one group with a node can throttle that node's site, or load the links that both groups use.

**Cause.** The site and its uplink serve all of a node's groups, and the node believes any peer that is granted one of them (D6, L15).

**Fix.** News of the uplink is believed only from a peer that is granted all that the node is, so no neighbour can pass a lie on either (D6).
A queue or a loss that a peer of only some of the node's groups shows is left out while other far links report, and show none (L15).
The cost falls on fleets with unlike grants: a node learns its uplink for itself unless a neighbour has all its grants, and may notice congestion a heartbeat later, when a second link shows it.
That let six neighbours with unlike grants each overflow an uplink of 128 kbit/s afresh: one message of 30 kB from each ended all their views. So the word of such a neighbour is now a warning, which divides the rate that a link starts at among the site's nodes, and is not passed on.
A false one costs a link that has carried little three doublings at most. `LargeMessageTest` has the case, which failed under six seeds of six. In one run on real processes, one group of the six still split, and its message was `unknown` (B94).

**Still open.** Two such devices bear each other out, and so does real trouble on any other link. To ask for more witnesses would leave a node with few links blind to a full uplink. The loading of a shared link is B52.

**Test.** `OtherGroupTest`. Its `norTwoThatBearEachOtherOut` is expected to fail.

**Found by** review.
