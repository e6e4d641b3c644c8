# B100: a firewall that was there from the start was never called "one way"

**How it showed.** Eve's laptop dropped inbound UDP, and dialled Ana. Ana heard every dial, and yet `harrow netcheck` there said "no answer: check that its node runs".

**Cause.** Only a link could say "one way", and only of packets in a session. Eve never heard a response, so there was no session.

**Fix.** An address that repeats its initiation 3 s after the first response is reported as one way, whether or not it has had a link (S5). Like a refusal this is a hint that can be forged, and only status reads it.

*Cost.* None. Eve's own netcheck still says "no answer", which is all that she can know.

**Test.** `NetcheckTest`, for a stranger and for a peer that restarts behind a firewall. On real processes Ana now says "one way".

**Found by** a tester.
