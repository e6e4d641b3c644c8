# B741: an author's order was given up too soon

**How it showed.** "Cancel" came before "go" after the receiver had left or restarted, and to a first reader long after a split. By reading, it also did while "go" went around a newcomer.

**Cause.** An arrival number is for good, and was given whenever there was nobody to ask or the echo had passed.

**Fix.** A node in no view waits five minutes for a member to call. With the author away, the recipients around a newcomer are asked for their receipts (`FarHolders`). A predecessor that may still exist is given up only for a reader, or at an expiry. That needs a write, so a full disk tells such messages only once it has room.

**Test.** The last three of `AuthorOrderTest`, and seed 442 of `HuntTest`.

**Found by.** A tester of the fixes, a model.
