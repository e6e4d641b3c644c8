# B1600: an ended deputy can revoke a kept device through a node that has not heard (open)

**How it shows.** The authority ends a stolen deputy and keeps ben. The thief revokes ben at a node that has not heard of the end, or that the thief controls. That spreads, and ben needs a new name. What he has saved is void.

**Cause.** It is the price of [a deputy's revocation that is never undone](../deputies-revoke-for-ever.md). A node that holds the end and is given the revocation by a peer cannot tell two cases apart:
the deputy honestly revoked a lost ben on the far side of a split, or its thief did so afterwards. The statements are the same bytes. A second reader could not tell them apart either.
That shows only that no *node* can decide. The operator could, by a further statement of the authority's that lifts a deputy's revocation. Nodes would then have to give a revocation up, and keep what it had voided. That was not built.

**Test.** `DeputyEndTest.theEndUndoesNoRevocationThatANodeHasTaken`, across a split, asserts that ben is shut out and is told so. `anEndedDeputyShutsNobodyOutThroughANodeThatHasNotHeard` is expected to fail.
