# B24: a busy link crawled for a minute after a short spell of loss

**How it showed.** Two nodes at 4.6 MB/s and a round trip of 160 ms lost 40% of their packets for 1.5 s. The last outcome came 47 to 104 s later.

**Cause.** A receipt names at most 48 runs. The chunks beyond them counted as in flight, though they had long left the network, and filled the shrunken window.
So only the first hole was repaired in each round trip, and there were hundreds.

**Fix.** Chunks that were sent before the echoed packet hold back no repair (L3). New chunks still wait for them. It costs nothing.

**Test.** `FirstHoleTest.aWindowOfHolesIsFilledOnceThoseChunksHaveLeftTheNetwork`. Its neighbour asserted the crawl, and now asserts the same of chunks that really are in flight.
On real processes the last outcome came 5.2 s after the loss.

**Found by** review.
