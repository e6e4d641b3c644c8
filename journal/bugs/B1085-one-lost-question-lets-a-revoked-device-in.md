# B1085: one lost question let a revoked device in

**Found by** the tests, once a change to the searches had shifted their timing, and then on real nodes.

**How it showed.** A node came back into range of a revoked device, and about a second later of a peer that knew. One packet to that peer was lost, and the node shared a key with the revoked one.

**Cause.** Of the questions of [R7](../asking-before-trusting.md) only the last counts, and that was one probe, dial or knock, subject to the budget and to the back-off of dials. A first fix repeated it once, and only where there was a session.

**Fix.** Silence counts only after six questions, and any answer holds the device back until the exchange is over. [The design](../silence-and-one-word.md#six-questions).

**Test.** `LostQuestionsTest`.
