# B500: a restarted node sends to a revoked device, beside a node that knows

**How it showed.** With no `--peer`, and 0.4 s of loss from the knowing node, 11 of 12 restarts leaked.

**Cause.** A starting node waited only for given peers (R6).

**Fix.** It also [asks those that it remembers, and its local network](../asking-before-trusting.md) (R7).

**Test.** `AskBeforeTrustTest.aNodeThatRestartsAsksThePeersThatItRemembers`.

**Found by** the `access` tester, a model.
