# B2259: an author whose store was replaced twice in one run did not replace its lost message

**Found by** the store's hunt (74011744).

**How it showed.** A running node sent a keyed message, lost its store, sent another with that key, and lost its store again. When it had fetched both, both stood.

**Cause.** `Keys.onFetchedOwn` knew a message of this run by the store's writer id, which is drawn anew for each file. It also took the fetched message to be the earlier one.

**Fix.** `BegunFeeds` remembers this run's keyed feeds in memory. Whichever of the two is surely the later buries the other.

**Cost.** Up to 16,384 numbers in memory.

**Test.** `EmptiedAuthorTest.soDoesOneWhoseStoreIsReplacedTwice`, and the one after it.
