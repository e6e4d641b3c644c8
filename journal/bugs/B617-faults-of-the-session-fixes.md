# B617: the fixes of MQTT sessions lost, reordered and repeated messages

**Found by** a tester of the fixes, a model.

**How it showed.** 41 of 320 empty sessions were discarded after each had read 10,000 values. A session that was 14 MB behind lost 29 messages when their `--keep` ended, and another got them out of order. A clearing at QoS 0 reached no absent client. A bridge that moved to another port gave out all old orders again.

**Cause.** The first fix of B607 remembered topics for each session, and charged it for them. That of B602 postponed from 12 MiB, and let live messages pass. The bridge's name as a consumer had its port in it.

**Fix.** Topics are remembered once, for the bridge. Only what does not fit is postponed, and later messages wait behind it. All bridges of a node share one name, since each keeps its own cursor.

**Test.** `MissedTest.valuesThatSessionsHaveReadTakeNoneOfTheirRoom` and `andDoesSoEvenIfItWasPublishedAtQos0`; `KeptTest.whatFitsASessionNeedsNoDisk` and `aLiveOneWaitsForThoseThatWerePostponed`; `BridgeTest.itsNameAsAConsumerDoesNotDependOnItsPort`.
