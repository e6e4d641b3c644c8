# B2190: a record lacked keyed messages, and did not say so

**Found by** the model tester of TAK and the archive.

**How it showed.** With no fault, two recorders each lacked 99 of a burst of 100 stable messages under one key.

**Cause.** The recorder only followed the disk, which tells no message that has been replaced meanwhile.

**Fix.** It also overhears the live copies, and writes a keyed one at once. If the disk later proves its sender or adds a mark, that is a second line, and the export makes one account of the two.

**Test.** `RecordTest.aKeyedMessageIsRecordedThoughItIsReplacedBeforeTheDiskTellsIt`.
