# B574: a backup that was copied back after a kill was corrupted

**Found by** the `operator` and `review` testers, both models.

**How it showed.** `cp -a` put a sound copy beside the log of a killed node. The node reported damage, listed 2,700 of 6,000 messages, and did not refill.

**Cause.** SQLite applies any log to any file.

**Fix.** Each log begins with a mark that follows from the file's (X11), and a foreign one is set aside. That costs a sync for every 4 MiB written, and at each opening. The manual has the steps of a restore.
A log and a file that were both written before there were marks cannot be told apart.

**Test.** `RestoreTest.aBackupBesideTheLogOfAKilledNodeOpensWhole`. `DiskIT.theManualsStepsBackUpAndRestore` runs the manual's lines.
