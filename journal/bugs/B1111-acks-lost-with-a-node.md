# B1111: acknowledgements that were lost with a node were never made again

**Found by** a model, by reading.

**How it showed.** A consumer handled messages while its node restarted, went on, and stopped politely. Its next run was told them again.

**Cause.** It reconnects with a cursor, so it was not told them again, and only that would have made it acknowledge again. It also never acknowledged a keyed message that it had dropped as replaced.

**Fix.** After a reconnection the library repeats its last 4,096 acknowledgements. It acknowledges what it drops.

**Test.** `StoppingNodeTest`.
