# B2471: a newcomer with a fast clock carries one side of a split ahead

**Open.** **Found by** the model tester of the core.

**How it shows.** A new device whose clock is an hour fast joins one side of a split. That side's put then beats a later one of the other side.

**Cause.** A member follows every clock that it meets, so that whatever the newcomer stamps can be replaced. No fix has been tried.

**Test.** `StampsTest.aNewcomersClockDecidesNothingBetweenSidesThatHaveMet`, which is expected to fail.
