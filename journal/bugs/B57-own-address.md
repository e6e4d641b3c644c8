# B57: a node gave out its first address for as long as it ran

**How it showed.** Two members both got new addresses. Both still reached a hub that was not in the group, and after 90 s each was still alone, dialling the other's old address.

**Cause.** A node took its address from its peers only once, and they named it only when a stream began. Claims and rosters carried that address ever after.

**Fix.** A node names its peer's address again when a handshake changes it. The peer believes the change, and claims its groups at once (D8).
A new hint is dialled without waiting out the old address's back-off, and an old hint no longer displaces a new one for a peer that has never been reached.
It costs one `Preamble` on each link after a move, and a second dial while two hints disagree.

**Test.** `BothMovedTest`, without broadcasts. On real processes the pair was together within 3 s of the moves, though a knock ([B60](B60-all-new-addresses.md)) could have done that there too.

**Found by** review.
