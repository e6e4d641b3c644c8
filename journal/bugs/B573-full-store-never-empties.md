# B573: a store that had filled its disk could never be emptied

**Found by** the `store` and `review` testers, both models.

**How it showed.** Messages that were kept for 20 s filled a disk of 24 MiB. Minutes later they were all still there, and nothing new was taken, even after a restart.

**Cause.** A deletion goes through the log, and the log could not be copied into the file, because that had no room to grow.

**Fix.** A commit may make the file grow only if 4 MiB stay free. When room is short, the log is copied and cut after every commit, which costs several more syncs each time.
A ballast file was considered. It would have to hold both the log and the growth that the log implies, which is most of a small disk. So if other files take the last 4 MiB, the store can be read but not emptied until they are given back.

**Test.** `DiskIT.aStoreThatHasFilledItsDiskCanBeEmptied`.
