# B1600: an ended deputy can revoke a kept device through a node that has not heard (a limit)

**How it shows.** The authority ends a stolen deputy and keeps ben. The thief revokes ben at a node that has not heard of the end, or that the thief controls. That spreads, and ben needs a new name. What he has saved is void.

**Cause.** It is the price of [a deputy's revocation that is never undone](../deputies-revoke-for-ever.md). A node that holds the end and is given the revocation by a peer cannot tell two cases apart:
the deputy honestly revoked a lost ben on the far side of a split, or its thief did so afterwards. The statements are the same bytes. A second reader could not tell them apart either.

**No design prevents it.** Take two worlds with a split between ana and cho. In both, the authority ends the deputy and keeps ben, and that is announced at ana. In both, the deputy's revocation of ben is announced at cho.
In the first the deputy signed it just before the end, since ben was stolen. In the second its thief signed it just after. Only the order of two events on different sides differs, and no clock is trusted: the thief has the deputy's key and sets its date.
The authority is offline, so its files are the same in both. So is every disk and packet, whatever the statements are made to carry, since the thief can sign all that the deputy can. At the heal promise 6 wants ben out in the first world, so he is out in the second.
To make a deputy's revocation wait for the authority would end what deputies are for. A statement that lifts one afterwards would be a repair and no prevention, as a new name already is. It would also let a restored or misled authority put a stolen device back, which is how [B2340's first fix](B2340-later-deputys-end-disarms-an-earlier.md) failed.

**Test.** `DeputyEndTest.theEndUndoesNoRevocationThatANodeHasTaken`, across a split, asserts that ben is shut out and is told so. `anEndedDeputyShutsNobodyOutThroughANodeThatHasNotHeard` is expected to fail.
