# B2344: after a move, a restored coordinator with a slow clock loses to its own earlier instruction

**Narrowed.** Found while instructions were being ordered by their coordinators' own clocks.

**How it shows.** A device obeys "join", and travels to another site. Meanwhile its coordinator loses its state, starts with a slow clock, and gives "leave" at the new site. The device answers `overtaken`, and stays. A later `harrow assign` exited with 0.

**Cause.** An instruction outranks only what its coordinator has seen. Neither the restored disk nor the new site shows the join, so the clock alone orders the two.

**Fix.** `assign` now shows the loser, asks for the one that is meant, and exits with 1 until that is given. Given again, it outranks what the device has reported. The cost: it also asks that of a device that returns to a site where an opposite instruction of old still lies.

**No device can do better.** Let the coordinator instead give "leave" at the new site first, by a right clock, then lose its state, and give "join" two hours later. The device gets the same two instructions, with the same times, and must now stay. Ages do not help, since a holder that was switched off counts none.
Only the coordinator knows which came last, and only until it next starts, since any disk may be an old one. It could give the leave again by itself meanwhile. That was not built: an operator who had been told `overtaken` would then find the instruction obeyed after all.

**Test.** `TallyTest.soIsOneThatLostToWhatItsCoordinatorGaveAtAnotherSite`. `ObedienceTest.norDoesTheSlowClockOfACoordinatorThatIsRestoredMeanwhile` is expected to fail.
