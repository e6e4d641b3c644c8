# B2466: a write waited out its whole hold on a disk that was known to hang

**Found by** the model tester of the clients and connectors.

**How it showed.** One MQTT client's retained values stopped all the plain readings of another, since the bridge is one client of the node. Lines left the page one every 30 s.

**Cause.** A client's sends wait behind its writes, and each new write had a fresh hold.

**Fix.** On a disk that is overdue, a lane loses its writes as soon as a send or a will waits in it. Any other write's hold counts from when the disk fell silent. The page gives a disk that has failed 5 s. Refusing every write at once would have been simpler, but a stall of 7 s would then cost writes that had asked to wait for 30. *Cost:* such a stall does cost a client the writes that it has followed with a plain send.

**Test.** `HungDiskTest.aDiskThatIsKnownToHangHoldsUpNoSendWhateverTheHolds`, `aHoldCountsFromWhenTheDiskFellSilent`, and `HandoverTest.aLineDoesNotWaitLongForADiskThatHasFailed`.
