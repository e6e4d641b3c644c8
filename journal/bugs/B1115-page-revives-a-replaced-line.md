# B1115: an open page marked the newer keyed line as replaced

**Found by** a tester of the clients, a model.

**How it showed.** After a restart of the server, "ford = CLOSED" was marked as replaced, and "OPEN" was not.

**Cause.** Of two lines from different runs, the one that had changed last was taken for the newer.

**Fix.** Their places in the transcript decide.

**Test.** `ReadingIT.aLineOfAnEarlierRunStaysReplacedWhenItChanges`.
