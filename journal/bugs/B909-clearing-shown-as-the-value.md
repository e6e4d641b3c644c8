# B909: a clearing was shown just like its value

**Found by** the tester of clients and connectors, a model.

**How it showed.** `sub` and the page gave "closed" twice, with no key.

**Cause.** Without a watch, the library gave the live message of a put as a plain one.

**Fix.** `Store.listen` tells of those, and `sub`, `chat` and the page show the key and the clearing. A pipe still gets the bare payload, and standard error tells of a clearing.

**Test.** `ScriptsIT.subShowsAValuesKeyAndItsClearing`, `ReadingIT.aValueShowsItsKeyAndAClearingSaysSo`.
