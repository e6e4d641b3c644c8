# B2244: after a failed sync an author did not replace its lost message

**Found by** the model tester of kept messages, from the store hunt's seed 9100517.

**How it showed.** A restored author sent a key again, and one later sync failed. When it met its lost message, both stood as a conflict.

**Cause.** A failed transaction reloads the feeds, and only memory said which of them this run had begun.

**Fix.** A feed's note names the run that began it, in a field that was unused. It costs nothing.

**Test.** `FinalFateTest.anAuthorDoesSoAfterAFailedTransactionToo`.
