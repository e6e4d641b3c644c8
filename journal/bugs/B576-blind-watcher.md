# B576: a watcher missed values after a damaged file was moved away

**Found by** the `store` and `review` testers, both models.

**How it showed.** It heard `caught_up`, and none of the 50 values that the node had fetched.

**Cause.** Its cursor was a row's number, and the new file numbered its rows from 1.

**Fix.** A cursor also counts the files, so all rows of a new one come after it.

**Test.** `RestoreTest.aWatcherReadsOnInTheNewFile`.
