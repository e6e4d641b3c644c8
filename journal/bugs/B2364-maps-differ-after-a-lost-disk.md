# B2364: TAK's maps differed for good after a lost disk

**How it showed.** A node came back empty, and its server went on showing changes that no node had.

**Cause.** The server kept the highest stamp that it had ever seen, and ignored snapshots.

**Fix.** `Mirror` compares itself with each snapshot once the node has caught up, and undoes the rest, with a notice. It takes a new snapshot after the disk has failed.

**Test.** `MirrorTest`.

**Found by** the model tester of TAK and the archive.
