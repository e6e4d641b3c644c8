# B55: a peer that answered from another of its addresses was never reached

**How it showed.** `--peer` named one address of a machine that sends from another, as with IPv6 privacy addresses. The two never met.

**Cause.** A dial was looked up by the source of its answer.

**Fix.** It is looked up by its echo. An answer from elsewhere makes no session, since whoever saw the dial could claim any address. That address is dialled in turn (S16), and the link is then known by both.
It costs such a peer one more handshake and round trip. `status` shows the address that answered.

**Test.** `TwoAddressesTest.aPeerIsReachedByItsOtherOneWithOneSession`. On real processes the pair met in 0.4 s, and in 0.2 s with privacy addresses.

**Found by** review.
