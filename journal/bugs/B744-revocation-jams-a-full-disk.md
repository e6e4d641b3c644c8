# B744: a revocation jammed a full store

**How it showed.** No kept message could be read, and none expired.

**Cause.** All of the author's records were copied and dropped in one transaction, before any other work, even in the middle of a read.

**Fix.** A read only skips them. They go in batches, without their payloads, and a full disk expires things first.

**Test.** `RevokedAuthorTest.itsValuesAreDroppedInBatchesAndCopiedNowhere` and `KeyedTest.readingPastARevokedAuthorsTombstoneWritesNothing`.

**Found by.** A tester of the fixes, a model.
