# B113: one forged packet ended the dials to a peer

**How it showed.** A stranger overheard a dial to a peer that had not started yet, and answered it with a cookie under another peer's address. The first peer was never dialled again. The fix of B55 had caused this.

**Cause.** The node took the two addresses for one machine's, for as long as the other answered. Nothing proves that, and a new machine may also take over such an address.

**Fix.** The given address is still dialled in its turn (S16). It costs a peer that does have two addresses one dial and its answer in each turn, as before B55, and no new session.
Until the true peer answers, `status` does not list its address.

**Test.** `TwoAddressesTest.aForgedAnswerDoesNotEndTheDialsToAPeer`. On real processes the three met within the 25 s allowed.

**Found by** a tester.
