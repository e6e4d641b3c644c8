# B245: a machine behind a forwarded port gives out only its private address

**How it showed.** A cloud machine had a private address, and a public one that was mapped to it. A neighbour on its private network spoke first. After 40 s a member behind a NAT had not met it.

**Cause.** B232's fix gave out a second address only if it was the machine's own.

**Fix.** For want of one, it gives out the first other address at which a peer that is no bystander sees it (D10). *Cost:* behind a plain NAT, 8 bytes and a dial for nothing. Such a peer can name any address, as it could already by speaking first.

**Test.** `TwoNetworksTest.alsoIfTheWiderAddressIsAForwardedPort`. On real processes the case now had one view within 10 s, and so had B232's.

**Found by** review.
