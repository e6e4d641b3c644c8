# B1860: sides stayed apart once the relays in use were lost

**How it showed.** Eight camps behind NAT each used four of ten relays, and seven were lost. In 11 of 24 draws a camp never found the others again, although three relays were running.

**Cause.** A node took a further relay only when that answered a probe, and nothing probed a peer that was merely idle. A relay that the operator had not named was never taken.

**Fix.** While one of its relays is lost, a node tries the other named ones in turn. Once all are lost it also tries those that they had introduced, and a relay introduces other relays first. No draw of 24 fails now.
A first form looked for spares only when every relay was lost. That left 2 draws of 8 apart, since each side still had a relay, but not the same one.

**What that left.** Of eight or more running relays, two nodes could each use four and share none. And a node turned to a spare only for its own loss, not for its peer's.

**The second fix.** A node uses every relay that it is given, since any one may be the only relay that a peer can reach. Agreeing on four, by rank, would have mended only the first case.
A dial takes one relay in four, and a search asks each that much less often, so neither takes longer to come round nor costs a link more than it did with four.
*Cost:* a keep-alive for each further relay, which is 1.3 MB a day. Relays that are only remembered are still limited to four.

**Tests.** `RelayTest`, `ManyRelaysTest` and the trial `regressions/relays-in-use-lost`.
