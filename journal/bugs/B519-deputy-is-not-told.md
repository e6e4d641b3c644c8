# B519: a deputy is not told that its revocation misses

**How it showed.** The authority had issued ben again after the appointment. The deputy's `revoke --socket` succeeded at a node that had restarted since it met ben. The thief read on, and the deputy's replacement got nothing.

**Cause.** A deputy can never void such a credential, and cannot know of it. The node could, but `reissued` looked only at this run's links and views.

**Fix.** It also looks at the credentials on the node's disk, so the command fails, and `announce` warns. Only the authority can shut that device out.

**Why no more.** A node cannot tell this deputy from a stolen one. If its revocation could void what the authority has issued since, a thief could shut those names out for ever, and ending the deputy would not help at nodes that have yet to hear of that.

**Test.** `NarrowRevocationTest`.

**Found by** the tester of the operator's tools, a model.
