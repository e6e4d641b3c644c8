# B702: a tampered device can attach unvetted just after another was admitted

**How it showed.** A revoked device skips its greeting at a node that missed the revocation, and is taken into the tree without R7's wait.

**Cause.** For 5 s after an admission, and during a roll call, `Quarantine.holdsBack` let attachments through, since the members of a merging tree move about.

**Fix.** [The wait has moved to the roll call](../asking-before-trusting.md), where it needs no exception. That page has the cost.

**Test.** `AskBeforeTrustTest.aDeviceThatAttachesJustAfterAnotherWasAdmittedIsVettedToo`.

**Found by** reading, while [B500](B500-restarted-node-trusts-first.md) was mended.
