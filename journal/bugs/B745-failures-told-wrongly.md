# B745: a disk's failure was untold, or invented

**How it showed.** A consumer that came after the failure got no `keeping_failed`. Nor did any if the store was unreadable at the start. A lone watcher heard of a hung disk.

**Cause.** The warning had one flag for all clients. The start belonged to no group. An echo that had yet to be counted passed for one that lacked a hung disk.

**Fix.** Each client is warned once, a failure at the start counts for every group, and the echo is compared with itself.

**Test.** `StoreFleetTest.aConsumerThatComesAfterItsDiskHasFailedIsWarnedToo`, `aStoreThatCannotBeReadAtTheStartIsReported`, and `ExchangeTest.aWatcherThatIsAloneHearsOfNoHungDisk`.

**Found by.** A tester of the fixes, a model.
