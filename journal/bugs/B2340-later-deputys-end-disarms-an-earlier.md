# B2340: the end of a later deputy disarms an earlier one (open)

**Found by** the model tester of the operator's tools.

**How it showed.** Two deputies had a name, and the later was ended. `announce` then refused the earlier one's revocation, and said untruly that it had been ended.

**Cause.** An end voids all generations up to its warrant's, and a node keeps only the highest for a name. It cannot tell whether the earlier deputy was ended first.

**Fix.** None stands. To refuse only the very warrant that was ended would let every earlier ended deputy revoke again. The end would have to list the deputies that stay in office, which is a new form of statement. That was built, and undone: a second model tester showed that an authority restored from before an earlier end then put the stolen deputy back in office at every node, which is worse. A node would have to keep every end of a name. For now the end says which deputy loses which names, and `announce` gives the true reason.

**Test.** `DeputyEndTest.theEndOfALaterDeputyLeavesAnEarlierOneAbleToRevoke` is expected to fail. `CaTest.theEndOfALaterDeputySaysWhatAnEarlierOneLoses`.
