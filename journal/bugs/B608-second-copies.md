# B608: a second copy lost its gap mark, and its age

**Found by** the `mqtt` tester, a model.

**How it showed.** A subscriber that froze over a split never saw `harrow-gap`. A command of 2 s came 10 s late, still saying 2 s.

**Cause.** What was kept for a resend was the message before it had been marked and aged.

**Fix.** What was sent is what is kept, and it goes on ageing. A mark that went at QoS 0 is given again on the next connection, and an overflow sets one too.

**Test.** `MissedTest`, the first three cases.
