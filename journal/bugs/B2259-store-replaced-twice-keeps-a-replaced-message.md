# B2259: an author whose store is replaced twice in one run does not replace its lost message

**Open.** Found by the store's hunt (74011744).

**How it shows.** A running node sends a keyed message, loses its store, sends another with that key, and loses its store again. When it has fetched both, both stand. docs/kept.md excepts only an author that has been restarted.

**Cause (read).** `Keys.onFetchedOwn` knows a message of this run by the store's writer id, which is drawn anew for each file. After the second loss neither message has it.

**Test.** `EmptiedAuthorTest.soDoesOneWhoseStoreIsReplacedTwice` is expected to fail. The test before it, with one loss, passes.
