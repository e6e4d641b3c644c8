# B2344: after a move, a restored coordinator with a slow clock loses to its own earlier instruction

**Open.** Found while instructions were being ordered by their coordinators' own clocks.

**How it shows.** A device obeys "join", and travels to another site. Meanwhile its coordinator loses its state, starts with a slow clock, and gives "leave" at the new site. The device answers `overtaken`, and stays.
By reading `Tally`, a later `harrow assign` says that the leave "gave way", but exits with 0.

**Cause.** An instruction outranks only what its coordinator has seen. Neither the restored disk nor the new site shows the join, so the clock alone orders the two.

**Test.** `ObedienceTest.norDoesTheSlowClockOfACoordinatorThatIsRestoredMeanwhile` is expected to fail. It passes with a right clock. It does not check the exit status.
