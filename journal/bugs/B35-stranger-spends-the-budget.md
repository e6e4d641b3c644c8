# B35: a stranger held a revocation back, and prevented heals

**How it showed.** With 29 bytes of junk 3,000 times a second at a node on a thin uplink, a revocation took 100 s to leave it, and
the revoked node read on. On links without a limit, 1,000 a second kept a split from healing.

**Cause.** Every cookie, refusal and response was paid for from the uplink's budget, which so stayed in debt.

**Fix.** The budget pays for a burst of 512 of them, and two a second. The rest go unpaid (L10). The cost: a storm of honest
handshakes beyond that is noticed only by the queue that it makes. Junk that really fills the wire is still a cut.

**Test.** `StrangerTest`. On real processes the revocation now arrives within its 5 s, the revoked node delivers nothing that
was sent later, and the split heals in 0.5 s.

**Found by.** Review.
