# B117: a stranger uses up a node's handshakes, or its notices

**How it showed.** A stranger that shares a NAT with a dialler kept it from a session for 10 s. One with a hundred addresses delayed the heal of a member that had moved, as in [B136](B136-notices-used-up.md).

**Cause.** Before a handshake a node knows a peer only by its address, so that is what its budgets go by (S10, S17).

**Fix.** A dialler countersigns its cookie with the authority's public key, and those who cannot share a small budget of their own (S10). A peer that has moved is known by its session's keys, and gets its notice whatever the junk (S17).
The cost: a change to the cookie, which now proves an address with 56 bits; a hash for each dial under load; and under attack a decryption for each packet that names a session.

A node that has lost its disk and was given no peer has nothing by which to tell its peers' packets from junk. So until it has met one, or has one to dial ([B211](B211-notices-fill-an-uplink.md)), it gives as many notices as it would give cookies. The cost: junk at such a node draws up to 10,000 replies a second, each of one byte, as junk of another kind always could.

A revoked device holds the authority's public key, so behind a site's NAT it can use up that site's share. A dial whose cookie proves the address and port of a known peer now draws on a reserve. That needs no secret for each pair.

**Still open.** Only public-key work tells its dials from those of a neighbour that has never met the node, and that is the work which the share bounds. The same goes for one whose NAT has given it a new port.
And once a blank node has met one peer, junk can again delay others that are cut off from that one. Without their keys it cannot tell their packets from junk, so it must answer all or few. To answer all for longer was tried, and was B211.

**Test.** `FloodTest.aStrangerDoesNotUseUpTheShareOfItsNeighbours` and `itDoesNotKeepOutANeighbourThatTheNodeKnows`, `LongAbsenceTest.norIfItHasManyAddresses` and `norAtASeedThatComesBackWithAnEmptyDisk`. `FloodTest.norDoesARevokedDevice` and `LongAbsenceTest.norWhenItsSecondSideComesBack` are expected to fail.

**Found by** review.
