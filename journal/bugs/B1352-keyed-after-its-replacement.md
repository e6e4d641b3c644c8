# B1352: an MQTT subscriber got a keyed message after its replacement

**Found by** a tester of the clients, a model.

**How it showed.** While a stored session drained a backlog of 40 MB, another device changed 150 keys from "open" to "CLOSED". The subscriber ended on "open" for 49.

**Cause.** Both waited behind the backlog. The replacement was read from the log, which no longer had the first. That one was then sent from memory.

**Fix.** A replacement ends the wait of the message that it replaces, as it does on the disk.

**Test.** `FullSessionTest.aKeyedMessageDoesNotComeAfterItsReplacement`.
