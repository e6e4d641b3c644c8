# B2862: a spreadsheet made a date of a device's name

**Found by** the model tester of TAK and the archive.

**How it showed.** LibreOffice read an export's `mar-1` as the first of March.

**Cause.** A name had an apostrophe only if it did not begin with a letter.

**Fix.** It has one too if it is `true` or `false`, or if it begins as a month does in a western European language and goes on with numbers. An apostrophe before every name with a digit would have changed `medic-1` for each program that reads the file.

**Cost.** `marco-1` has one that it does not need. No spreadsheet was run on the fix.

**Test.** `RecordTest.aDevicesNameIsNeitherADateNorATruthValue`.
