# B701: a node with company on a thin uplink does not ask for revocations (open)

**How it showed.** Two pairs that missed a revocation meet just before a knowing node is heard. They share a view with the revoked device until it is.

**Cause.** `Vetter.mayGoWithout` exempts them from R7.

**Why it is open.** Asking [doubled heals](../asking-before-trusting.md) at 64 kbit/s.

**Test.** `AskBeforeTrustTest.soDoNodesWithCompanyOnAThinUplink`, which is expected to fail.

**Found by** reading, while [B500](B500-restarted-node-trusts-first.md) was mended.
