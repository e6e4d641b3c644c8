# B2773: a record lacks a put that its node told as a conflict

**Found by** the model tester of the operator's tools.

**How it showed.** A device put a value in a split, lost its disk, and put another. After the heal the node told the first as a conflict, and the record had only the second, with no mark.

**Cause.** To drop what a node tells again at each join, the recorder kept each author's highest stamp of a key, and took all below it for recorded.

**Fix.** It goes by the stamps themselves, the last 16 of each key and author. One that it has forgotten gets a second line, which the export merges with the first.

**Test.** `RecordedValuesTest`.
