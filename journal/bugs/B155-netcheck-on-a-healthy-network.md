# B155: `netcheck` said "no answer" on a healthy network, in three ways

**How it showed.** One mistyped address failed every later bare `netcheck`. A peer's second address was "no answer", though it answered from its
first. And a member that had moved was probed only at its old address.

**Cause.** A silent address was listed for good. The status had one address for each peer. A link that the group did not need never heard of the move.

**Fix.** An address that only a probe had brought up is dropped when the probe ends. A second address is dialled afresh, and listed beside the
first for those 4 s. A probe of a silent member also tries the address that its view has. It costs a handshake for a second address.

**Test.** `field.StatusTest.aSilentAddressThatWasOnlyProbedIsListedOnlyWhileItIs`, and the two tests after it.
In all three first cases `netcheck` now exits 0.

**Found by.** A tester.
