# B26: after a sleep of 18 to 36 minutes a laptop ended its group's view again and again

**How it showed.** In the minute after one of three laptops woke, the others installed 52 views, and 163 of 375 sends were `partial`.

**Cause.** A header's stamp was taken only if it looked newer than the last. Stamps wrap in 36 minutes, and the sleeper's own clock had stood still.
So it went on echoing the old stamp for a minute, and its peers never saw an answer.

**Fix.** The session's packet counter, which never wraps, says which header is the newest. It costs nothing.

**Test.** `SleepTest.aSleepOfSoManyMinutesCostsOneMerge`. On real processes, with the clocks put forward 19 minutes, there was one view, and all 375 sends were `stable`.

**Found by** review.
