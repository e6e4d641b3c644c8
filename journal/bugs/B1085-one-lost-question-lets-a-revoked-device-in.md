# B1085: one lost question let a revoked device in

**Found by** the tests, once a change to the searches had shifted their timing.

**How it showed.** A node came back into range of a revoked device, and about a second later of a peer that knew. It shared a key with the revoked one.

**Cause.** Of the questions of [R7](../asking-before-trusting.md) only the last counts, and that was one probe. It left 20 ms before the way to the peer opened. A packet lost by chance would do the same. The scouts' probes had mostly covered for it.

**Fix.** That question is repeated halfway through the wait for its answer, to each peer with which there is a session. *Cost:* one more probe to each, and no time. A peer that must be dialled is still asked only once in that wait.

**Test.** `AskBeforeTrustTest.nodesThatComeBackIntoRangeAskThoseThatTheyLost` and `heIsNotToldWhoBelongsMeanwhile`.
