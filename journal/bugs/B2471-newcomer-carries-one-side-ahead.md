# B2471: a newcomer with a fast clock carried one side of a split ahead

**Found by** the model tester of the core.

**How it showed.** A new device whose clock was an hour fast joined one side of a split. That side's put then beat a later one of the other side.

**Cause.** A member followed every clock that it met, though a newcomer's had stamped nothing that a put must beat.

**Fix.** A `HybridClock` is a guess until it has stamped, been read from a disk, or met others. A guess takes a settled clock's time, even an earlier one, and moves none. The newcomer's wall clock counts once nobody is missing, like any other. If it has gone back, its register must first be complete, since at first it knows only those who are present.

**Cost.** One byte in each offer. A right clock that joins a group of slow ones corrects it only once everybody is there.

**What no design can mend.** A clock that is set between a silent cut and its verdict: a round trip to confirm the leap can itself be cut on its way back. And a newcomer that has put alone, or met other newcomers for 5 s: it is then a side that the group has never met.

**Test.** `StampsTest.aNewcomersClockDecidesNothingBetweenSidesThatHaveMet`, and the two after it.
