# B2340: the end of a later deputy disarmed an earlier one

**Found by** the model tester of the operator's tools.

**How it showed.** Two deputies had a name, and the later was ended. `announce` then refused the earlier one's revocation, and said untruly that it had been ended.

**Cause.** An end voids all generations up to its warrant's, and a node kept only the highest for a name. It could not tell whether the earlier deputy had been ended first.

**The first fix was undone.** Its end listed the deputies that stay in office. A second model tester showed that an authority restored from before an earlier end then put a stolen deputy back in office at every node. The mistake was that a statement could *grant* something.

**Fix.** An end now names the generation up to which it says nothing of deputies, and a node keeps every end that no later one of the authority's repeats (R8). A deputy is ended if any of them ends it, so no statement takes an end back, whatever its signer has forgotten. An end that leaves nobody has the bytes that it always had.
`ca revoke` likewise writes a second file beside an end that the new one does not repeat.

**Cost.** Four bytes, and a statement more at each node for each such end. Each deputy's end must now be announced, even if a later one's follows. One command that ends two deputies still disarms a third that lies between them, and says so. `ae18ae94` cannot read the new form.

**Test.** `DeputyEndTest.theEndOfALaterDeputyLeavesAnEarlierOneAbleToRevoke` and `butPutsNoneBackThatWasEnded`, `EqualRevocationsTest.anEndIsKeptUntilTheAuthorityRepeatsIt`, `CaTest.anEndTakesThePlaceOfNoOtherThatItDoesNotRepeat`.
