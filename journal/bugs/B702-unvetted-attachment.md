# B702: a tampered device can attach unvetted just after another was admitted (open)

**How it showed.** A revoked device skips its greeting at a node that missed the revocation, and is taken into the tree without R7's wait.

**Cause.** For 5 s after an admission, and during a roll call, `Quarantine.holdsBack` lets attachments through, since the members of a merging tree move about.

**Why it is open.** An attachment does not prove which tree it comes from. No fix was tried.

**Test.** `AskBeforeTrustTest.aDeviceThatAttachesJustAfterAnotherWasAdmittedIsVettedToo`, which is expected to fail.

**Found by** reading, while [B500](B500-restarted-node-trusts-first.md) was mended.
