# B584: three ways round the fixes of a failing disk

**Found by** a tester of the fixes, a model.

**How it showed.** A copy that was taken and put back under a running node went unnoticed, and twenty later puts were lost. A second claim of a name whose sync failed left neither will. A store of format 2 could not be read on a full disk.

**Cause.** A reused log keeps its size and its mark. The claim in doubt was on the disk, and so superseded the first. Opening demanded the upgrade.

**Fix.** Each log begins empty, so a sync now also writes its growth. An earlier claim moves past one that is withdrawn. The upgrade waits for the first write.

**Test.** `RestoreTest.soIsACopyOfTheSameLog`, `FailingDiskTest.andSoDoesOneThatIsWithdrawnInDoubt`, `DiskIT.soIsOneOfTheLastFormat`.
