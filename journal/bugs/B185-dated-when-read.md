# B185: a value that waited in the bridge's socket was dated when it was read

**How it showed.** `open` was written to one bridge, behind 260 readings or while that bridge was paused. `shut` was acknowledged at another 5 s later. Both retained `open`.

**Cause.** A publication was stamped as it was read. A socket is not read while 128 publications wait, or by a paused process.

**Fix.** It is stamped by its `Arrivals`. While a socket is not read the bridge asks the kernel four times a second how much has come, and before a read it asks when the last bytes did. No such date is too early.
A will that fell due unseen counts from the earliest that it can have (see B202).
It costs two system calls, at most four times a second for each client that sends.

A value behind 300 readings of 4 kB still won, since it waited in the client's own send buffer. So the bridge now reads on beyond 128 publications, while the `Spare` of 16 MiB that its clients share has room.
That costs the memory. A client that dies with thousands of readings queued has them all sent before its will, where most were lost before, and a stop waits up to 10 s longer for them. If a will is behind them, it then gives up all but the first 128, and later those too (B215), and logs that.
A client that connects again waits for its old queue: its first PUBACK took 81 s behind 1,000 readings at a round trip of 80 ms, where it took 11 s.

**Still open.** Linux keeps one time for a socket's bytes. If the bridge is paused and the client goes on writing, all count from its last write. What a client writes once the spare room and the socket are full, beyond 8,000 readings or 8 MiB, has not left its own machine.
MQTT gives a publication no date, so the bridge cannot tell those from new ones. They are not yet acknowledged, and any broker would order them as it reads them.
To date them early instead would let a value lose to one that was acknowledged before it was written, and the bridge sees the same in both cases. `SO_TIMESTAMP` was tried, to have the kernel date each read. It merges the packets that wait, and gave a value the time of a ping that came a second later.
Refusing what cannot be dated was not built: a bridge that wakes does not yet know what others have published, so it would refuse them all, and lose those at QoS 0. `ArrivalsTest.andThoughAPingCameBehindIt` is expected to fail.

No rule can be right in all of these. Say that a bridge is paused from second 0 to 9, its client's last bytes came at 8, and `shut` was published elsewhere at 5. `open` may have been written at 2 or at 7. The bridge sees the same either way, and the right answers differ.

A reset bears no date either, so the will of a connection that is reset during a pause counts from its last packet, and can lose to a value from before its client died.
TCP keep-alives once a second were built, since the kernel sends them for a paused bridge too, and their last answer dated the reset. But a client that has closed goes on answering them: 6.5 s after a close, the last segment was 0.4 s old.
That would undo B202's exact date of a close, and let a will beat what its client has since published elsewhere. So they were taken out again. `andWhenAConnectionWasReset` is expected to fail.

**Test.** `ArrivalsTest`, and `ReconciliationTest.aWillThatFellDueWhileItsBridgeWasPausedGivesWayToWhatCameMeanwhile`. In the first three cases, and behind the 300 readings, both now retain `shut`.
The three tests of reading ahead were each seen to fail with their part of the fix taken out.

**Found by.** A tester.
