# B59: two laptops on one Wi-Fi behind a NAT were each alone when the uplink died

**How it showed.** Their only `--peer` was a public hub. Without the uplink each dialled the other at the NAT's public address, for good. With a hub outside the group they never met at all.

**Cause.** A node on `0.0.0.0` gave out only the address at which its first peer saw it.

**Fix.** If that is not its machine's address, its contact carries the local one too (D10). Nodes behind the same NAT, or on the same subnet, dial both.

It changes the format of a contact, which is 8 bytes longer in claims and rosters for a node behind a NAT, and no longer for any other.
A node at another site that happens to use the same private subnet sends its dials for such a peer to that address on its own network too. They show its name, as any dial does.

**Test.** `OneNatTest`, without broadcasts. On real processes the pair had its own view 0.7 s and 0.8 s after the uplink or the hub died, and met in 0.2 s through a hub outside the group.

**Found by** review, and the promise check.
