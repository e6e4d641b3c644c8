# B911: a keyed message was delivered after its replacement

**Found by** the tester of the record, a model.

**How it showed.** An urgent "cancel" overtook the "go" that it replaced, and `sub` ended on "go".

**Cause.** A live copy is a message of its view, and nothing told a client which of two was the later.

**Fix.** Kept events have `order`, and the library tells no consumer or follower of a keyed message whose proved replacement it has told that one. At first any live copy counted, and a tester found that a follower behind a slow disk then got nothing of a steady flow. A socket program must compare, as it does with a value's stamp. To hold the replacement back at its sender would have served those programs too, but an urgent message must not wait for a bulk one.

**Test.** `KeepingTest.aKeyedMessageThatItsReplacementHasOvertakenIsNotTold`. `ConsumersTest.aSocketClientIsToldNoLiveMessageAfterItsReplacement` is expected to fail.
