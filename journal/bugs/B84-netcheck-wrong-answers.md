# B84: `netcheck` and `status` gave wrong answers about dead, refused and revoked peers

**How it showed.** At a revoked node, `netcheck` said that each healthy peer was revoked. `netcheck cho` exited 0 while cho was
dead, if another node had her address. An address that had once been refused "answered" for ever. A missing device stayed missing
after it was revoked.

**Cause.** "You are revoked" and "it is revoked" were one `Reach`. `netcheck` went by address alone. Refusals never aged. The
revoked were dropped from the missing only at the next view.

**Fix.** A new reach, `refuses_us`. A peer that is asked for by name must answer under that name. A refusal lapses 2 s after a
dial that draws none, or after two minutes. `status` leaves the revoked out of `missing`. Only what is reported changes, and no
frame.

**Test.** `field.StatusTest`, and `ScriptsIT.netcheckFailsForADeadNodeWhoseAddressAnotherHasTaken`. The tester's script now finds
no wrong answer.

**Found by.** A tester.
