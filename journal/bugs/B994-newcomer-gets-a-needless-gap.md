# B994: after a reboot, a newcomer gets a gap for older messages (a limit if no member knows better)

**Found by** the store's hunt, in 6 seeds of 3,000.

**How it showed.** A device joined after a message was kept, and got an `expired` gap for it.

**Cause.** It believed the first holder's word on the message's age. One that has been switched off counts too little.

**Fix.** Before that gap it asks the view who knows the message to be older than its own first view (H11). *Cost:* one poll for each such feed.

**What is a limit.** Every holder in reach was off since, or the newcomer was. Their disks are then the same as if the join had come first, and the machines had been off for less.
Only wall clocks could tell the two apart. But take a vehicle without a clock's battery, which keeps an order, drives to base, reboots and is set right. By every wall clock the order is then hours older than it is, and a device that was owed it would get neither it nor a gap. A needless gap is the smaller harm, and its reason, `may_have_belonged`, claims no more than that (H12).

**Test.** `LeftOutTest.aNewcomerGetsNoGapIfAnyMemberCanShowThatTheMessageIsOlder`. `oneThatJoinedWhileEveryHolderWasOffIsToldThatItMayHaveBelonged` and the test after it are the two cases.
