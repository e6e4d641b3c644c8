# B479: `pub` said "reached all" while a device was missing

**Found by** the `clients` tester, a model.

**How it showed.** The reader of `pub`'s output was busy while a device was killed and came back. All ten lines that were sent meanwhile said "reached all 2 members".

**Cause.** The commands asked who was missing now, on a second connection, and applied the answer to an old view.

**Fix.** Each `view` says who is missing, and a `missing` event corrects it, in order with the outcomes. The commands use nothing else. `pub --keep` also exited with 3 if it saved a message for a list that may be short, until B780.

**Test.** `StaleNewsIT`, `GapsTest.whoIsMissingComesWithEachViewAndIsCorrected` and `NarratorTest.aLaterViewsListIsNotTakenForAnEarlierOnes`.
