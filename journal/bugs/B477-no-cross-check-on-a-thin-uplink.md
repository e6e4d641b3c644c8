# B477: a new node behind a congested uplink checked its list with nobody

**Found by** a model that reviewed the promises which had been narrowed.

**How it showed.** A neighbour could withhold a name from a new node that was alone at its site, though the node had other peers.

**Cause.** The cross-check (G10) had been kept within the site to lower a figure for traffic.

**Fix.** It crosses the uplink again, at a 32nd of the known rate. When that was last measured, it raised the worst uplink of `quiet-radio` from 51.6 to 53.9 kbit/s.

**Test.** `RegisterTest.norIfThatPeerIsAcrossACongestedUplink`.
