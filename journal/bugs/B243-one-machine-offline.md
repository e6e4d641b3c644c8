# B243: nodes of one machine part when it goes offline

**How it showed.** A machine ran three nodes, of which two were given the third at 127.0.0.1, and a far peer. When it lost its network the two parted for good. On a point-to-point link behind a NAT they never met.

**Cause.** Since B222's fix a node that a far peer has seen no longer gives out the loopback address, so nobody dialled it.

**Fix.** A node that has been seen at a loopback address dials there too whoever gives out its own machine's address (D10). *Cost:* that dial, also for a node elsewhere that has the same private address and another port.
On a point-to-point link the port is the one that the NAT shows, so it needs a NAT that keeps ports, unless one of the two has only been seen at the loopback address.

**Test.** `OneHostTest`, for the second case. On real processes both cases now had one view, and so had B222's.

**Found by** review.
