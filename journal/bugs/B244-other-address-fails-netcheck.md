# B244: after an outage, a name's other address fails `netcheck`

**How it showed.** A `--peer` name had two addresses, and its node, at the first, was out of reach for 15 s. From then on a bare `netcheck` said "no answer" of the second.

**Cause.** B233's fix gave the node each address as a peer of its own.

**Fix.** The node knows which addresses are one name's. While a node answers at one, another at which nobody has been met is left out of the status, and is no reason to knock.
*Cost:* if a name stands for two nodes, a bare `netcheck` does not miss one that was never met. Give each its own name.

**Test.** `StatusTest.aNamesOtherAddressIsMissedOnlyWhileNoneAnswers`. On real processes `netcheck` now passed.

**Found by** review.
