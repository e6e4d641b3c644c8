# B473: a rolling upgrade forgot the old nodes

**Found by** the `operator` tester, a model.

**How it showed.** With two of three nodes upgraded from 0.1, `pub` said "reached all 2 members". The third never got a message that was kept meanwhile.

**Cause.** Version 0.1 has no register, and a peer of another version did not count as a sign of more.

**Fix.** Such a peer keeps lists incomplete, and its dial's credential puts it among the recipients of this node's kept messages (G14). Anybody can forge the sign, which then withholds "reached all" for two minutes. An old device that is granted a group but never joins it is awaited in receipts of that time.

**Test.** `OutlastingTest.aDeviceOfAnotherVersionLeavesListsIncompleteUntilItIsUpgraded` and `unlessItIsNotGrantedTheGroup`.
