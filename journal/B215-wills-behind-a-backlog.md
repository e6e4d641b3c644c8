# B215: a will that waited behind a backlog was lost

**How it showed.** At a round trip of 80 ms, a gauge died with 1,000 readings waiting, and its bridge was stopped 20 s later. It stayed retained as `online`. So did an idle client, whose will waited for another client's value on its topic, which was behind such a backlog.
And with no stop, a will that expires after 20 s never went out from behind 400 readings.

**Cause.** B185's fix made the queues long. A stop kept the first 128, which at one a round trip outlast it, and shed only outboxes that held a will. A will's expiry counted from when it fell due.

**Fix.** With 3 s of a stop left, the bridge gives up all that a will still waits for: its own outbox, and those with which that takes turns on a topic. None of that was acknowledged, and the log says so. It costs what of those could have gone out in the 3 s.
A will that is not retained counts its expiry from when it leaves the outbox.

**Still open** (no test; from reading the code). A retained will still counts its expiry from when it fell due, since its date is also its age. If it waits for longer than that, it replaces the value before it but is not retained itself. No fix has been tried.

**Test.** `ArrivalsTest.theWillOfAClientThatHasGoneGoesOutBeforeTheStopEnds`, and the two after it. In the three cases the will now arrives (one run each): 12 s after the signal, or 33 s after the death behind the 400 readings.

**Found by.** A tester.
