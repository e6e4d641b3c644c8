# B2460: a store that had failed its check told every client that all was well

**Found by** the model tester of the core.

**How it showed.** Three bits turned over, in two indexes and in one row. `follow` told 15 of 21 messages and `watch` 15 of 20 values, each with its mark for the end. Once, used tokens were saved again under new ids.

**Cause.** `IndexCheck` made no index again while any row failed to open, and then only logged. Readers and the lookup of tokens went on with an index that SQLite ends early.

**Fix.** A damaged row no longer stands in the way (B2461). A file that still fails has `Storage.damage`, which makes every group fail as on a full disk: readers, `status` and the neighbours hear of it, and nothing is written, so no token is used twice. The check is tried again, since the disk may only have been full. The cost: such a node takes no puts until the file is moved away.

**Test.** `IndexDamageTest.aDamagedRowDoesNotKeepAnIndexFromBeingMadeAgain` and `aFileThatCannotBeMendedSaysSoAndTakesNothingUntilItIsMovedAway`.
