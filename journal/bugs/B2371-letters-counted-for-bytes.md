# B2371: one TAK client ended a server on a small machine

**How it showed.** Within the documented bounds, events with one Cyrillic letter exhausted the heap of a 1 GB machine.

**Cause.** Bounds counted characters, and that letter doubles a Java string.

**Fix.** Events are held as UTF-8 and counted in bytes, and the heap may take 60% of the machine.

**Test.** `FeedTest.thePictureIsBoundedInBytesAndNotInLetters`.

**Found by** the model tester of TAK and the archive.
