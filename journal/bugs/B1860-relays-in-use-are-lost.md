# B1860: sides stayed apart once the relays in use were lost

**How it showed.** Eight camps behind NAT each used four of ten relays, and seven were lost. In 11 of 24 draws a camp never found the others again, although three relays were running.

**Cause.** A node took a further relay only when that answered a probe, and nothing probed a peer that was merely idle. A relay that the operator had not named was never taken.

**Fix.** While one of its relays is lost, a node tries the other named ones in turn. Once all are lost it also tries those that they had introduced, and a relay introduces other relays first. No draw of 24 fails now.
A first form looked for spares only when every relay was lost. That left 2 draws of 8 apart, since each side still had a relay, but not the same one.

**What is left is open.** Of eight or more running relays, two nodes can each use four and share none. And a node turns to a spare only for its own loss, not for its peer's.
Two devices behind carriers' NATs that are given the same eight relays, and start in a split with four each, were still apart ten simulated minutes after the heal. With seven relays they met in time.

**Tests.** `RelayTest`, and the trial `regressions/relays-in-use-lost`. `ManyRelaysTest.twoDevicesThatAreGivenTheSameRelaysMeet` shows what is left, and is expected to fail.
