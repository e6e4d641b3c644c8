# B911: a keyed message was delivered after its replacement

**Found by** the tester of the record, a model.

**How it showed.** An urgent "cancel" overtook the "go" that it replaced, and `sub` ended on "go".

**Cause.** A view keeps only the order of one client's sends of one priority.

**Fix.** The sender's node saves the replacement at once. It sends it, or leaves it to the exchange, only when the earlier copies with its key have their places in the view or have ended (H3). A copy of a lower priority that is still held is retracted, and ends `unknown`. Without that, an urgent "cancel" waited for a whole backlog of bulk. It still waits for a copy with its key that has left the node, and so do its client's later urgent sends.

| other option | verdict |
| --- | --- |
| Let clients compare `order` | The first fix. Every socket program had to know. |
| Drop the overtaken copy at each receiver | `seq` would have a gap, and its sender's `stable` would be untrue. |
| Hold the replacement before it is saved | A backlog of "go" could have "cancel" refused. |

The library still compares `order`. It needs that for senders of earlier builds, and for a follower, which gets live copies and the disk's by two ways. At first any live copy counted there, and a follower behind a slow disk then got nothing of a steady flow.

**Test.** `ConsumersTest.aSocketClientIsToldNoLiveMessageAfterItsReplacement`, `anUrgentReplacementWaitsForNoBacklogOfBulk` and `aLaterSendDoesNotOvertakeAReplacementThatWaits`. `KeepingTest.aKeyedMessageThatItsReplacementHasOvertakenIsNotTold`.
