# B232: a machine on two networks gives out only the address at which it was first seen

**How it showed.** A public machine also had a private network, whose peer spoke first. A member behind a NAT was told the private address, and after 60 s the two had not met.

**Cause.** A node believes the first peer that says where it sees it (D8), and gave out a second address only from behind a NAT (D10).

**Fix.** If peers see it at two of its machine's own addresses, it gives out both, and everybody dials both. *Cost:* 8 bytes in its claims and roster entries, under a mark that earlier versions cannot read, and the second dial. A third network is not given out.

**Test.** `TwoNetworksTest`. In the tester's case they now met in 0.5 s.

**Found by** a tester.
