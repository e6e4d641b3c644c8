# B2772: a second TAK server forgets what it held

**Found by** the model tester of the operator's tools.

**How it showed.** Two servers ran beside one node, and the second held an alert while the node was away. Both were killed, and only the second was started again. The alert never left the disk.

**Cause.** A server takes the first numbered directory that is free, and read only that.

**Fix.** At its start it also moves the events of every other free directory into its own, each by one rename, and shares them by their dates.

**Test.** `SharedMapTest.whatASecondServerHeldIsSharedByWhicheverStartsNext`.
