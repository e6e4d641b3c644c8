# B65: one lost frame of a roll call missed the deadline on a satellite link

**How it showed.** At 600 ms and 3% loss, a lost call, answer or install cost 0.7 to 2 s, and one run of `satellite` in three was late.

**Cause.** Its one copy went a tick later, into the same burst of loss, or was left out on a congested path. The repair then took a probe and a round trip.

**Fix.** On lossy paths of over 350 ms, a roll call's short frames, and the control frames ahead of them, are repeated after about 80 and 250 ms (`link.Repeats`). *Cost:* three copies of those frames where there were one or two, ahead of messages. A chunk that is lost all three times is found lost 250 ms later.

**Test.** `RepeatsTest`. On the simulator the four runs that showed it now split in 3.7 to 4.8 s.

**Found by** review.
