# B912: the page marked the newer line as replaced

**Found by** the tester of clients and connectors, a model.

**How it showed.** An author's clock was set back by an hour between two keyed lines.

**Cause.** The page and `Follower` ordered an author's messages by its wall clock.

**Fix.** `Follower` goes by `order`, and the page by the order in which it is told.

**Test.** `ReadingIT.aKeyedLineShowsItsKeyAndIsOwedToNobodyOnceReplaced`, `KeepingTest.liveCopiesKeepTheirAuthorsOrderThoughItsClockWasSetBack`.
