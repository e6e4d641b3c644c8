# B2863: an export's memory still grew with the record's keys

**Found by** a model that checked the archive's promises against its tests. None covered an export's memory.

**How it showed.** A record of 400,000 values, each under a key of its own as a TAK feed puts them, exhausted a heap of 48 MB. B2192 had moved only the index of entries to the disk.

**Cause.** An export read each record through the recorder's `Progress`, which remembers the stamps of every key and the numbers of all kept messages.

**Fix.** Those are now in `Recorded`, which only a recorder has.

**Cost.** None. A recorder still holds a few hundred bytes for each key that its node has told it.

**Test.** `ArchiveIT.anExportsMemoryDoesNotGrowWithTheKeys`.
