# B403: kept traffic in many groups filled the heap

**How it showed.** A node in 200 groups ran out of memory after 2.3 million kept sends.

**Cause.** Each group remembered 16,384 deliveries, 1,024 polls and 16,384 answers about recipients, with no bound for the node.

**Fix.** `Caches` holds all of them to 65,536 entries, and trims the largest first.

**Test.** `HoldersTest.theDeliveriesThatANodeRemembersHaveOneBoundForAllItsGroups`.

**Found by.** The `stress` tester, a model.
