# B2360: a TAK change that waited for its node beat later ones

**How it showed.** While a node restarted, its site changed two markers, and another site then deleted one and changed the other. The deleted one came back everywhere, and the earlier change won. With a slow clock the reverse happened: a later change, promised as on disk, was dropped.

**Cause.** A put is stamped when it is saved. The server guessed from a wall-clock `floor` whether its change was still the latest, and only after its own restart, and only by what its node held.

**Fix.** `put` takes a date, and the server gives each change the time of its reading and the stamp that it saw ([the design](../tak-mirror.md)). The guess is deleted. The server's files have a format 2, with the boot and the uptime; it reads format 1.

**Test.** `DatedPutTest`, `SharedMapTest`, and `TakIT.severalWritersEndWithOneMapThroughRestartsAndSplits`.

**Found by** the model tester of TAK and the archive.
