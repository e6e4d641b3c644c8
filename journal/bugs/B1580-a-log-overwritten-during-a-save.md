# B1580: a log that was overwritten during a large save spoiled the store

**Found by** a model that read the check around each transaction. A test then confirmed it.

**How it showed.** A transaction of over 4 MiB has pages in the log before its commit. If the log was emptied then, or a copy of another large transaction's log was written over it, the commit was confirmed, and SQLite copied the wrong bytes into the file.

**Cause.** The check looked for the mark only in the log's first frame, and passed a log that had none there. Searching the whole log around every transaction had been too slow, since each read after a large commit searched it again.

**Fix.** Between a commit and its checkpoint, the node follows the log's frames from the header to page 1, and demands this commit's own mark. A small commit has it in its first frame, and a large one pays for its own frames once.
Otherwise the log is never copied, the requests end `unknown`, and the file keeps all that was confirmed. A program that writes into the log during the checkpoint itself can still damage the file, as one that writes into the file can.

**Test.** `RestoreTest.andALogThatIsOverwrittenDuringALargeSave`.
