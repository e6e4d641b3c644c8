# B2533: a roster was refused for an address of two lines

**Found by** a model tester of the fleet's fixes.

**How it showed.** A quoted cell with `Depot 4` and `High St,Harrowgate,HG1` on two lines was refused as a ditto mark. So was a note that began with a line break and had a comma.

**Cause.** The guard against stray quotation marks, which came with B2321, only counted separators.

**Fix.** Such a cell is now refused only if it begins or ends with a separator, or if one of its later lines could have a device's name in the column `name`. In a column of lists the second test is made only if the cell begins with a line break, since no group, name or address has a quotation mark.

**Cost.** A note whose last line reads just like the start of a row is still refused by its line: two marks for inches that swallow a device give the same bytes. The message says to put it on one line. A row with an impossible name, between two marks of which the second follows text, is now taken for a note.

**Test.** `RosterTest.aNoteOfSeveralLinesThatHoldsNoDeviceIsIgnored`. `aCellOfGroupsMayEndInWhatReadsLikeARow` and `butNotInADittoMark`.
