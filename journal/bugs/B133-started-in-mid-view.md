# B133: a bridge that starts in the middle of a view has no retained values

**How it showed.** In a simulated group, a new bridge came into a view that had begun without it. It served nothing until the next round.

**Cause.** Only a bridge that has been in the group before asks for a round. A new one cannot tell whether anything is retained there, and
an ask shows in every `harrow sub` and `chat`.

**Fix.** Every bridge that comes into the middle of a view asks. It costs a round of digests, and one line in `harrow sub` and `chat`, each
time that a bridge starts beside a node that is already in the group.

A view in which nothing had been said was still taken for new, so a second bridge at a node that was alone learned nothing. Now every join asks
(`aSecondBridgeAtANodeThatIsAloneInAQuietViewLearnsTheValues`). The cost: `harrow sub` shows and counts that envelope, even in a group that retains nothing.

**Test.** `ReconciliationTest.aBridgeThatStartsInTheMiddleOfAViewLearnsTheValues`.

**Found by.** Review.
