# B999: `pub --keep` succeeds at a node that its peers refuse

**Found by** a tester, a model.

**Cause.** A revoked node that has not had the statement still saves messages, and `pub` took that for enough.

**Fix.** If a message was kept alone, and a peer says that this node is revoked, `pub` says so and exits with 1.

**Test.** `StaleNewsIT.pubFailsIfItKeptAMessageAtANodeThatItsPeersRefuse`.

A tester of this fix, a model, got success again with two revoked nodes in one view. The check now covers any message that is owed to an absent device.
