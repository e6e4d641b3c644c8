# B2194: a file that did not fit the record's disk "had yet to come"

**Found by** the model tester of TAK and the archive.

**How it showed.** The file was whole at the node, the recorder ran on, and the export said that it had yet to come.

**Cause.** A failure to write was only logged, like any failure to fetch.

**Fix.** The record says why the copy is lacking, and the recorder goes on trying. It looks for room first, since a partial copy could fill the disk and stop the record. Exiting was rejected: one large file would then end all recording.

**Test.** `RecordTest.aFileThatFindsNoRoomIsSaidToHaveFoundNone`.
