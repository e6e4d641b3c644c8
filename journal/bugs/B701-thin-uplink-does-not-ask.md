# B701: a node with company on a thin uplink does not ask for revocations

**How it showed.** Two pairs that missed a revocation meet just before a knowing node is heard. They share a view with the revoked device until it is.

**Cause.** `Vetter.mayGoWithout` exempted them from R7.

**Fix.** [The wait has moved to the roll call](../asking-before-trusting.md), where it needs no exception. That page has the cost.

**Test.** `AskBeforeTrustTest.soDoNodesWithCompanyOnAThinUplink`.

**Found by** reading, while [B500](B500-restarted-node-trusts-first.md) was mended.
