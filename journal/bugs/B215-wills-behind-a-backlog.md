# B215: a will that waited behind a backlog was lost

**How it showed.** At a round trip of 80 ms, a gauge died with 1,000 readings waiting, and its bridge was stopped 20 s later. It stayed retained as `online`. So did an idle client, whose will waited for another client's value on its topic, which was behind such a backlog.
And with no stop, a will that expires after 20 s never went out from behind 400 readings.

**Cause.** B185's fix made the queues long. A stop kept the first 128, which at one a round trip outlast it, and shed only outboxes that held a will. A will's expiry counted from when it fell due.

**Fix.** With 3 s of a stop left, the bridge gives up all that a will still waits for: its own outbox, and those with which that takes turns on a topic. None of that was acknowledged, and the log says so. It costs what of those could have gone out in the 3 s.
A will counts its expiry from when it leaves the outbox. A retained one keeps the date at which it fell due, since that is its age, so the wait is added to the `expiry_s` in its envelope.

On 256 kbit/s a will was still lost behind 300 kB that had left their outboxes, and were held at the node. So at a stop a will is `urgent`, and with 3 s left it takes no turn and needs no place among its client's 32 in flight.
It can then be heard before its client's last readings on other topics. One that was sent before the signal and is still not confirmed goes again as `urgent` if it is at QoS 1.
Even an urgent message waits behind what a thin link has taken on (B68), so a stop now lasts up to 15 s while a will is not confirmed. So it does for the undoing of a will whose client has failed over, which is then urgent too (`ReconciliationTest.norIfItGoesOutLateInTheStop`).
`ArrivalsTest.atAStopAWillIsUrgent` and the four after it show that, and on real processes the will now arrives in all three cases (one run each).

**Test.** `ArrivalsTest.theWillOfAClientThatHasGoneGoesOutBeforeTheStopEnds`, and the two after it, and `ReconciliationTest.aRetainedWillDoesNotExpireWhileItWaitsBehindItsClientsReadings`. In the three cases the will now arrives (one run each): 12 s after the signal, or 33 s after the death behind the 400 readings. So does a retained one, and it is retained.

[B247](B247-will-after-failover.md) mended a fault of this fix. **Still open:** a will that cannot go out in 15 s is lost, since a stop must end and the bridge has no disk (`ArrivalsTest.aStopLosesNoWillThoughItsGroupStandsStillFor20s`, expected to fail).

**Found by.** A tester.
