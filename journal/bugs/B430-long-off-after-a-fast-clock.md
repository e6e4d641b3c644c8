# B430: long off after a fast clock

**How it showed.** After a fast clock had visited, a machine that was off for longer than that clock was ahead, and came back cut off, lost a later value to an earlier one.

**Cause.** Its wall clock had passed the group's saved time, which was taken to mean that it had been set right.

**Fix.** Offers give the wall clock where it differs, in 17 bytes. One that another member's has confirmed is believed about the time off.

The first form made the mirror case wrong: two equally slow clocks, of which one is set right at a reboot. Those read exactly like two right clocks beside a fast one, with a longer time off, so no rule serves both. A machine that comes back within a tenth of the lead after the group's saved time is taken to have been set. Otherwise the commoner case wins, and [limits.md](../../docs/limits.md) has the rest.

**Test.** `StampsTest.norIfTheMachineWasOffForLongerThanThatClockWasFast`.

**Found by.** The `store` tester, a model.
