# B2718: a record's text could run in a spreadsheet that expects another separator

**Found by** a model that reviewed the defaults, from reading.

**How it showed.** The export of `a;=HYPERLINK(A1);` had an apostrophe only before the `a`. A spreadsheet that expects semicolons sees no quote at the start of its cell, and so cuts there, and at each line end. No real spreadsheet was tried.

**Cause.** The apostrophe guarded the cells that the writer makes, and not those that a reader may make.

**Options.** A first line `sep=,` makes Excel ignore the byte order mark, and is a row to every other reader. An apostrophe before every such piece would change each list of lines that begin with a dash, for readers with the right separator too.

**Fix.** Such a piece gets an apostrophe if `(` or `|` follows in its line, since a function needs the first and a link to a program the second. Bare arithmetic can still be worked out, in a sheet that is garbled anyway.

**Cost.** A later line such as `- water (20 l)` has an apostrophe in every spreadsheet. JSON has the exact text.

**Test.** `RecordTest.andCallsNothingInASpreadsheetThatExpectsAnotherSeparator`.
