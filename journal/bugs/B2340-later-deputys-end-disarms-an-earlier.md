# B2340: the end of a later deputy disarmed an earlier one

**Found by** the model tester of the operator's tools.

**How it showed.** Two deputies had a name, and the later was ended. `announce` then refused the earlier one's revocation of a stolen device, and said untruly that it had been ended.

**Cause.** An end voids all generations up to its warrant's, and a node keeps only the highest for a name. It could not tell whether the earlier deputy had been ended too.

**Fix.** An end may name a range of earlier warrants that stay in office. When one of those is ended, the authority signs the wider end again with a smaller range, which supersedes it. To refuse only the very warrant that an end names was simpler, but would have let every earlier ended deputy revoke again.

**Cost.** Such an end is 8 bytes longer, and ae18ae94 does not read it. If an ended deputy lies between two in office, only the earlier of those keeps the name, and the command says so. What the earlier deputy issues is still void.

**Test.** `CaTest.anEarlierDeputyCanRevokeUntilItsOwnEnd`, and `DeputyEndTest.theEndOfALaterDeputyLeavesAnEarlierOneAbleToRevoke`.
