# B580: a sound store on a read-only disk could not be read

**Found by** the tester of the operator's tools, a model.

**How it showed.** A card came up read-only with the only copy of a message and a value. Neither reached the other member, and `log` failed.

**Cause.** SQLite was always asked for a write lock and a log.

**Fix.** A file that cannot be written is opened without locks, and opened again when it can.

**Test.** `DiskIT.aStoreOnAReadOnlyDiskIsRead`.
