# B425: the exchange stalled under several disk faults

**How it showed.** With two hung or failing disks, a member behind them gave or got nothing. A returning device waited without end for the word of an author whose disk hung. A holder that had mended a message never passed it on. A message that expired before it could be given left no gap. A page that lacked a damaged value said `caught_up`.

**Cause.** Neither a failing nor a hung node took detours. An offer went only when a fingerprint had changed by a gain.

**Fix.** A failing node takes detours, and the hub of a hung one turns to all its neighbours. An author that has hung since before the view counts as away. A mended store, and an expiry that a neighbour has missed, bring an offer. Damage undoes `caught_up`.

**Test.** `ExchangeTest.aFullDiskBehindAnotherStillGivesWhatItHolds`, `KeptDiskTest.aHolderThatHasMendedAMessageOffersItsFeedAgain`, `AuthorOrderTest.oneThatExpiresBeforeItCanLeaveItsAuthorIsAGap`, `DiskTest.aDamagedRecordIsReportedAndFetchedAgain` and `StoreFleetTest.aReturningDeviceDoesNotWaitForAnAuthorWhoseDiskHangs`.

**Found by.** The random hunt of the store.
