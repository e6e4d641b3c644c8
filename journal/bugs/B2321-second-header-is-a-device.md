# B2321: a roster was not read as its author meant

**Found by** the model tester of the operator's tools.

**How it showed.** Of two sheets that were pasted together, the second's header was enrolled as a device, and its rows were granted their sites. Two ditto marks swallowed the row between them. One accent in a column that is ignored had Excel's plain CSV refused.

**Cause.** Only an exact copy of the first header was skipped, a quoted cell could hold anything, and the whole file had to be UTF-8.

**Fix.** Each header governs the rows below it, and a row that looks like a mistyped header is refused. So is a quoted cell that begins with a separator, or ends as a row begins. The file is decoded once with replacement characters, which only a cell that is used must not have.

**Cost.** A note that begins with the separator is refused by its line.

**Test.** `RosterTest.eachOfTwoSheetsIsReadByItsOwnHeader`, and the two after it.
