# B2533: a roster was refused for an address of two lines

**Found by** a model tester of the fleet's fixes.

**How it showed.** A quoted cell with `Depot 4` and `High St,Harrowgate,HG1` on two lines was refused as a ditto mark. So was a note that began with a line break and had a comma.

**Cause.** The guard against stray quotation marks, which came with B2321, only counted separators.

**Fix.** Such a cell is now refused only if it begins or ends with a separator, or if one of its later lines could have a device's name in the column `name`.

**Cost.** A cell whose last line reads just like the start of a row, such as `boats,evac,med` in the third column, is still refused: two stray marks that swallow a device give the same bytes. The message says to put it on one line. A row with an impossible name, between two marks of which the second follows text, is now taken for a note.

**Test.** `RosterTest.aNoteOfSeveralLinesThatHoldsNoDeviceIsIgnored`. What is still refused is open, in `aCellOfGroupsMayEndInWhatReadsLikeARow`.
