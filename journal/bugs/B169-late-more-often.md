# B169: two marginal splits are late more often than they were

**How it showed.** Of 60 draws, `regressions/fade-then-scatter` is late in 7 and `regressions/hunt-4316` in 5, their own among them. Before the fixes that followed 9671f14 it was 1 and 0. Their own draws are late by 1.1 and 0.4 s.

**Cause.** The first began with B62's fix (23 of 60), and B66's mended most of that. In its own draw, four orphans take up each other's stale invitations and form a loop, which takes 2 s to open (T4). The second was not bisected. In its own draw, one member's flush waits 3.5 s for a batch to be repeated (O10).

**Fix.** None yet. B62's fix is kept, since members that are left out miss messages, which is worse. Over 81 regressions the failures did not rise in all (73 of 1,620 runs at 8adb80f3, against 78).

**Test.** `hunt-4316`, unchanged, is expected to be late under ten fixed draws (5 of 40 are). `fade-then-scatter` passes its ten, and so has lost its mark, but is still late in 3 of 40.

**Found by** review.
