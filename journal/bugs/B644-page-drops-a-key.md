# B644: the page dropped a kept message's key

- **Found by** the tester of clients and connectors, a model.
- **How it showed.** It showed "open", "closed" and "open" for two bridges, and the replaced line stayed owed to a device that could never get it.
- **Cause.** `Entry` ignored the key, and `Tallies` ignored the node's no longer holding a line until its expiry.
- **Fix.** Lines show `key = text`. A replaced one is marked, and is no longer owed.
- **Test.** `ReadingIT.aKeyedLineShowsItsKeyAndIsOwedToNobodyOnceReplaced`.
