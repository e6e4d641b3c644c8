# B434: order from an emptied disk

**How it showed.** A message that was sent alone from an emptied disk was told before its author's earlier ones.

**Cause.** It named no predecessor.

**Fix.** Its feed [is marked](../emptied-authors.md), and its first message waits until the author has caught up.

**Test.** `EmptiedAuthorTest.anEmptiedDiskThatSendsAloneKeepsItsOrder`.

**Found by.** A model that read the documents against the promises.
