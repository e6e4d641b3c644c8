# B2362: a slow or absent TAK client kept a marker that was gone

**How it showed.** A year's marker was replaced by one of 3 s. Clients that were behind or away for 6 s kept the old one. So did one that missed a deletion which was sent twice, or was followed by a restart of the server.

**Cause.** The picture forgot a uid when its latest event expired, and prolonged only the first deletion, in memory.

**Fix.** Each uid remembers until when any of its versions may be on a client's map, and gives a deletion until then. A deletion is stored for that long, so new connections are given more of them. A briefer replacement costs a second put, which says the same.

**Test.** `MirrorTest`.

**Found by** the model tester of TAK and the archive.
