# B740: a restored disk fired a discarded will

**How it showed.** It did so if it met nobody in 10 s, or the claim had ended over a day before.

**Cause.** It could not tell a restore from a crash, and the group forgot the end of a claim.

**Fix.** A will is saved with its file's inode and time of birth. In any other file it waits for company, if others belong, and for a disk that works. The end of a claim lasts a year, for the first 4 MiB of a node's claims. Waiting always would keep a crashed node's wills from its own clients for a whole split. A backup that is written into the same file, or a disk's snapshot, still passes for a crash.

**Test.** `ClaimsTest.aRestoredDiskAwaitsCompanyAndOneThatWasOnlyKilledDoesNot` and `anOldDiskDoesNotBringBackAWillThatWasDiscarded`.

**Found by.** A model that read the documents against the promises.
