# B1000: a visitor released `pub --min-members`

**Found by** a tester, a model.

**How it showed.** The message went to too few members, and `pub` then exited with 1. It should have been held or refused.

**Cause.** `pub` counts no visitors, and the node's `min_members` does.

**Fix.** A send can say `"count_passing":false`, as `pub` does. The node then counts as `pub` does wherever it lets a send go: in the outbox, when it seals one anew, and before it saves a kept one.
The default is unchanged, since programs may rely on it. `pub` also keeps a message back itself while only visitors make up the number, for a node of an earlier build ignores the field.

**What failed.** That wait alone was the first fix, and missed a visitor that came once the node held the send. Waiting out the whole hold in `pub` was tried, but `status` then shows no held send.
A tester of the first fix, a model, found that its wait outlasted a stopped node, and that a stream had one hold for all its lines. Each line now has its own, which a `left` ends (`QuorumTest`).

**Test.** `MinMembersTest`, `StaleNewsIT.aVisitorDoesNotReleaseAMessageThatNeedsAnotherMember` and `norDoesOneThatComesLater`.
