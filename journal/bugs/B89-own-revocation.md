# B89: a node that was given its own revocation never ended its open sends

**How it showed.** Its clients heard `rekeying`, and then nothing.

**Cause.** It refused every view that listed a revoked device, and every view lists the node itself. Only an install settles open sends.

**Fix.** A view of one is allowed, so the node goes on alone, as it does when it is revoked elsewhere. It costs nothing.

**Test.** `OwnRevocationTest`. On real processes the send ends `unknown`, and a view follows.

**Found by** a tester.
