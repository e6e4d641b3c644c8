# B2101: a node whose disk hung filled its heap by talking to its detours

**Found by** seed 780 of the store's hunt, which never ended. Fifteen million reports of neighbours were waiting for the disk.

**Cause.** A hung store cannot end its detours. The other end had no use for one, and answered each word of the hang by parting. The lane was then made afresh, which was a change of neighbours, and so all were told of the hang again. With two such detours the pieces doubled in each round trip.

**Fix.** Within a view, each change of neighbours is answered twice as late as the last, up to the usual 10 s (`HungDisk`).

**What is left.** Each change still queues a job of about 300 bytes for as long as the disk hangs, which is under 3 MB a day for each such detour.

**Test.** `HungDiskTest`.
