# B182: a node takes its own address for a dead peer

**How it showed.** With one list of peers for every machine and the default `--listen`, `status` showed the node's own address as "no answer", `netcheck` always failed, and each start waited 1.65 s for it.

**Cause.** Peers were compared with `0.0.0.0:7400`, and not with the machine's addresses.

**Fix.** A peer that is given or remembered is left out if it is one of the machine's addresses at the node's port. `netcheck` also refuses a port alone, as the node does (B105). It costs nothing.
An address that the machine gains after the start, or one that a NAT leads back to it, is still taken for a peer.

**Test.** `LifecycleIT.itsOwnAddressInAListOfPeersIsNoPeer`. In the first case `netcheck` now exits 0.

**Found by** a tester.
