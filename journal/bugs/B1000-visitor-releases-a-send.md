# B1000: a visitor releases `pub --min-members` (open for one that comes later)

**Found by** a tester, a model.

**How it showed.** The message went to too few members, and `pub` then exited with 1. It should have been held or refused.

**Cause.** `pub` counts no visitors, and the node's `min_members` does.

**Fix.** `pub` keeps the message back while only visitors make up the number.

**What stays open.** A visitor that comes once the node holds the send. Waiting out the whole hold in `pub` was tried, but `status` then shows no held send. The node would need a new field to count as `pub` does.

**Test.** `StaleNewsIT.aVisitorDoesNotReleaseAMessageThatNeedsAnotherMember`. `norDoesOneThatComesLater` is expected to fail.

A tester of this fix, a model, found that its wait outlasted a stopped node, and that a stream had one hold for all its lines. Each line now has its own, which a `left` ends (`QuorumTest`).
