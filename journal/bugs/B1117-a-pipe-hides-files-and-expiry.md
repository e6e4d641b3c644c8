# B1117: a piped `sub` said nothing of a file, or of an expiry

**Found by** a tester of the clients, a model.

**How it showed.** A kept file gave an empty line and no id. An order that had expired while `sub` or the page was paused had no mark.

**Cause.** Each way of showing a message had its own test for what to warn of.

**Fix.** `KeptMessage.mayBeStale` is that test. A pipe's warnings go to standard error.

**Test.** `PipesIT.aFileIsNamedBesideItsCaption`, `ReadingIT.aLineThatHasExpiredOnItsWayIsMarked`.
