# B2369: one feed's full map stopped chat and deletions

**How it showed.** A feed offered 1,500 large shapes. Those that the store refused filled the outbox for a year, and everything else was refused, even after a restart.

**Cause.** The outbox had one bound for all clients and kinds, and tried for ever what could not fit.

**Fix.** Markers stop 1 MiB short of the store's share and are then refused at once, which leaves room for alerts and deletions. No client may hold more of the outbox than it leaves free, markers may not take the last of it, and clients take turns at the node.

**Test.** `FeedTest`.

**Found by** the model tester of TAK and the archive.
