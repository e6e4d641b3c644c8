# B421: a refilled store lacked what had come while it was damaged

**How it showed.** Ten messages expired beside their holder.

**Cause.** The node noted its place in the view only after reading the disk, so the holder took them for still coming live.

**Fix.** It notes the place first.

**Test.** `KeptDiskTest.whatCameLiveWhileTheStoreWasDamagedIsFetchedInTheSameView`.

**Found by.** The `store` tester, a model.
