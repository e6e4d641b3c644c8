# B2205: a silent neighbour holds up every wait

**Found by** a model's reading of the design, and then by the test below.

**How it showed.** A neighbour whose replies were lost held a message back for ever. Once it answered again, it was asked only up to 160 s later.

**Cause.** No wait had an end, and an ask's patience doubled that far.

**Fix.** Patience for all but files ends at 40 s. After three minutes in which nothing new has come, the earlier messages are `out_of_reach`. One failed ask is not enough for that, since a thin link fails some (B409).

**Test.** `BarrierTest.aNeighbourThatAnswersAgainIsSoonAskedAgain` and `oneThatNeverAnswersIsOutOfReachInTheEnd`.
