# B185: a value that waited in the bridge's socket was dated when it was read

**How it showed.** `open` was written to one bridge, behind 260 readings or while that bridge was paused. `shut` was acknowledged at another 5 s later. Both retained `open`.

**Cause.** A publication was stamped as it was read. A socket is not read while 128 publications wait, or by a paused process.

**Fix.** It is stamped by its `Arrivals`. While a socket is not read the bridge asks the kernel four times a second how much has come, and before a read it asks when the last bytes did. No such date is too early.
The end of a connection has no date, so a will that fell due unseen counts from the earliest that it can have. It then loses to a value that was published in that time, even one from before the client died.
It costs two system calls, at most four times a second for each client that sends.

**Still open.** Linux keeps one time for a socket's bytes. If the bridge is paused and the client goes on writing, all count from its last write. What a client writes once the socket is full, some thousands of readings, has not left its own machine.
MQTT gives a publication no date, so the bridge cannot tell those from new ones. They are not yet acknowledged, and any broker would order them as it reads them.
To date them early instead would let a value lose to one that was acknowledged before it was written, and the bridge sees the same in both cases. Refusing them was not tried. `ArrivalsTest.andThoughAPingCameBehindIt` is expected to fail.

**Test.** `ArrivalsTest`, and `ReconciliationTest.aWillThatFellDueWhileItsBridgeWasPausedGivesWayToWhatCameMeanwhile`. In the first three cases both now retain `shut`.

**Found by.** A tester.
