# B242: a start does not wait at a name's second address, and a revoked device reads on

**How it showed.** A `--peer` name had two addresses. Its node was at the second, 600 ms away, and knew of a revocation. The revoked device was near, and read 86 of 100 messages.

**Cause.** Only a name's first address was given to the start (R6). The others had their turns 5 s apart (B233), and nobody waited for them.

**Fix.** All of a name's addresses are dialled at once and waited for, also if it resolves late. *Cost:* if one of them is off, joins wait 1.65 s at each start, and it is dialled in its turn for good.

**Test.** `PeerNamesTest.theStartIsGivenEveryAddressOfAName` and `SlowNamesTest.atEachOfItsAddresses`. On real processes the revoked device now read none, here and in B227's case, and B233's first case still has one view.

**Found by** review.
