# B131: a value that is read late is misdated if it bears its bridge's first stamp in the view

**How it showed.** In a simulated group, a bridge read `open` 13 s late, and its publisher was gone by the next heal. It beat `shut`, which
another side had published 9 s after it. On real processes a bridge that was paused across a heal left 5 of 696 topics wrong.

**Cause.** A bridge dated a value by its arrival, or by what it knew of the publisher's clock. It cannot see a wait at either node, or its own pause.

**Fix.** The first fixes guessed better: by the beginning of a round, by readings from the view before, and by a field for the wait at the publisher's bridge. Each left cases open, and all three are gone.
Now the nodes, which do know, carry the date (O17). A send may have one, the sender's node seals how old it is, and the receiver's node gives it on its own clock, counting from when the datagram reached its socket.
So a wait in the bridge, in either socket, or for a view is counted exactly, and a wait in the network to within a second or so. Values that are sent again are dated too.

It changes the wire: a dated message has up to 12 more bytes, and others are as they were. The socket has `date_ms`, and two more fields in `hello`. In the library `Send` and `Event.Message` each have one more component.
The envelope is about 25 bytes shorter.

To a receiver, a wait in the network after sealing looks like a sender's clock that runs slow, and clocks drift by up to 0.7 s an hour. So in a group that retains anything, each bridge now sends a stamp every half hour
(`andThoughItsBridgeHadPublishedNothingForADay`). That costs an envelope of about 100 bytes, which `harrow sub` and `chat` show.

**Still open.** A bridge from which no stamp has come, since the group retained nothing.
Only the nodes then date its value. No view lasts an hour (K7), so they miss at most 1.7 s of a wait in the network (`DatesTest.andThoughTheGroupHasBeenCalmForHours`), and as much more as the view began later at the receiver, as it can on a thin link. Its own bridge puts that right unless it is gone.
Two histories, one with the wait and one with the drift or the later beginning, give the receiver the same message at the same time. So no rule at a bridge can be right in both, and only earlier traffic could tell them apart.
Half-hourly stamps in every group were tried. They do nothing for a bridge that has not been heard yet, so the test still failed, and they put envelopes before people who use no retained values. They were taken out again.
`ReconciliationTest.andThoughThereAreNone` is expected to fail.

**Test.** `DatesTest`, `ClientTest.datesAreOnTheClientsClockHoweverLateItReadsTheHello`, and the four in `ReconciliationTest` that were expected to fail:
`norIfItsValueIsTheFirstThatThisBridgeHearsOfItsAuthor`, `aBridgeThatStoodStillAcrossAHealDoesNotTakeWhatItReadsThenForNew`, `andThoughThatWasItsBridgesFirstView` and `andStillBeatsAnEarlierOne`.
That class plays the nodes, and so now gives the dates.

**Found by.** Review.
