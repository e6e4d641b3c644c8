# B2860: a stray quotation mark and a later one swallowed a roster's rows

**Found by** the model tester of the operator's tools, as a lead.

**How it showed.** `ana, ops, "big` and, below it, `ben, ops, screen 7"` enrolled only ana, with no word. So they did if the notes were in the first two columns. With the notes first it was ana who vanished, and an unclosed quotation of groups granted her ben's whole row.

**Cause.** The guard of B2321 and B2533 looked only at a cell from the third column on, whose last line had as many separators as columns lay before it, and no space after them.

**Fix.** `StrayQuotes` reads each cell of several lines a second time, as if its marks were text. If the row then falls into two lines that could be devices, or that have the same groups, it is refused by its line. A closing mark that would land in a name or a list is a quotation's, since those have none. Lines are now counted in files that end them with a carriage return, too.

**Cost.** A note with a line such as `Leeds, Yorkshire, LS1` at its end is refused, where the same bytes could be a device. The message says to put it on one line. A swallowed row that has other groups still passes for a note if its name is impossible, or if the closing mark touches its name or a list: those are the bytes of an address such as `Depot 4` and `Leeds, UK`.

**Test.** `RosterTest.aStrayMarkAndALaterOneSwallowNoDeviceInAnyLayout`, and the one after it.
