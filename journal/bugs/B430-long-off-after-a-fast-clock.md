# B430: long off after a fast clock (open)

**Found by** the `store` tester, a model, in a wider form.

**How it shows.** After a fast clock has visited, a machine that is off for longer than that clock was ahead, and comes back cut off, can lose a later value to an earlier one.

**Cause.** Only the wall clock tells how long a machine was off, and the group's clock is ahead of it.

**Test.** `norIfTheMachineWasOffForLongerThanThatClockWasFast`, expected to fail.
