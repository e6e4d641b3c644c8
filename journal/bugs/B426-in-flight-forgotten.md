# B426: a message came by the exchange, and then live

**How it showed.** After a moment of full disk at the author, one connection was told a message twice.

**Cause.** A failed transaction threw away the set of messages that were still to go out live.

**Fix.** That set outlasts it.

**Test.** `AuthorOrderTest.aFailedTransactionAtTheAuthorLetsNoneOvertakeItsOwnLiveCopy`.

**Found by.** The random hunt of the store.
