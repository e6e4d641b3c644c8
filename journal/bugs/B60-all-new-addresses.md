# B60: nodes that all got new addresses never met again, and a name was looked up only once

**How it showed.** Three nodes on one switch changed address at once, and stayed in three views. A `--peer` whose name did not resolve at the start was never tried again,
and with a silent name server each name held the start up for 10 s.

**Cause.** Nothing looked for nodes on the local network, and names were resolved in turn before the node began.

**Fix.** While a peer is silent, a backbone's root broadcasts a knock (D9), and is dialled. It holds no name and no group. Its tag covers the sender's address, so a stranger draws no dial by repeating it,
unless it also takes that address over. Names are looked up side by side, for a second at most at the start, and every 5 s while their peer is unreached.

It adds a kind of packet: 17 bytes in 3 s from one node of a backbone, on each of its local networks, while a peer is silent. None crosses an uplink.
A node on `0.0.0.0` has one more thread, which lists the interfaces every 2 s, and each name has one too.
Knocks need IPv4, a network that carries broadcasts, a common port, and nodes that listen on every interface. Elsewhere `harrow netcheck NEW_ADDRESS` still brings the nodes together.

**Test.** `NewRouterTest` and `PeerNamesTest`. On real processes two nodes were together within 3 s of their moves, and three within 10 s. With a silent name server and three names a node was in its view 1.8 s after its start.

**Found by** review, the promise check, and a tester.
