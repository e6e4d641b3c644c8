# B221: a name that once resolves to the NAT's address is never looked up again

**How it showed.** Behind a NAT, a `--peer` name first resolved to the router's public address, and then to the peer's. After 60 s the two had no common view.

**Cause.** The address at which peers see the node counted as reached. [B209](B209-a-name-that-leads-home.md) had mended that only for the machine's own addresses.

**Fix.** An address is reached only if a peer answers there. It costs a look-up every 5 s for such a name.

**Test.** `OneNatTest.theAddressAtWhichOthersSeeItIsNoPeerThatAnswers`. The tester's case now has one view 5 s after the name has moved.

**Found by** a tester.
