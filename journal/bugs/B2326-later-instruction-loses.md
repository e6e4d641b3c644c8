# B2326: a later instruction lost to an earlier one

**Found by** the model tester of the operator's tools.

**How it showed.** With a fast clock at a site, a restored coordinator's "leave" vanished, and so did one that was given to a device on its way to another site. `assign` exited with 0. The same clock reversed the order of two coordinators whose own were right.

**Cause.** Instructions were ordered by the store's stamps, which any member's wrong clock moves for its whole site. The board also dropped the loser of a conflict under one key.

**Fix.** An instruction has a time of its own: its coordinator's clock, and later than all that the coordinator can see on that group, at the device's former sites too. The board keeps a conflict's loser, the device obeys the later by that time, and `assign` shows the other as overtaken until one is given again. That replaced the device's way of moving its new site's clock on.

**Cost.** `assign` also visits a device's former sites, but does not wait to find them.

**Test.** `ObedienceTest.norDoesItIfTheInstructionIsGivenWhileItTravels` and the next, and `aThirdDevicesClockDoesNotOrderTwoCoordinators`; `TallyTest.ofTwoThatCrossedAtARestoreTheLoserIsShownUntilOneIsGivenAgain`.
