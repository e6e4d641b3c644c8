# B915: a full session lost kept messages after a passing full disk

**Found by** the tester of clients and connectors, a model.

**How it showed.** 200 messages came while the disk was full. The node fetched them later, and the session never got them.

**Cause.** One reading of the log that lacked an id gave it up.

**Fix.** The session is told of the gap at once, and nothing waits for those ids. But they are sought again while the disk fails, and for ten minutes after, which is twice the time that a node may take to catch up.

**Test.** `AutosaveTest.oneThatAFullDiskLacksIsSoughtAgain`.
