# B788: `netcheck` says "no answer" of a member that has moved and can be reached

**Found by** the model that made a weakened test strict again.

**How it showed.** In a simulation only. Two members could not reach each other, and both moved. For 11 s after the way had opened, a probe still got no answer.

**Cause.** Only a dial tried the address that the view gave, and the link's dials had backed off to one in 16 s.

**Fix.** A probe of a silent link also challenges every address at which its peer is said to be.

**Test.** `StatusTest.aMemberThatHasMovedIsProbedWhereItsViewSaysItIs`, which now always probes the stale address.
