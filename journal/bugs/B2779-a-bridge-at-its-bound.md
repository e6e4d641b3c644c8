# B2779: a bridge at its bound of retained topics (open)

**Found by** model testers of the fix of [B2435](B2435-retained-values-end-the-bridge.md).

- Once it is full, a value that it cannot hold comes twice, live and from the store, even at QoS 2 and at times out of order. It forgets that value's stamp. A short memory of stamps would end the repeat, but the store's copy must also wait for the live ones, or some would be lost.
- With 175,000 topics in a heap of 150 MB, eight subscribers to all of them ended it at each start. So did 13,000 topics of 4 kB with no subscriber. By reading, nothing bounds the subscribers' queues in sum, and the names are joined into one text when they are saved.

**Test.** `RetainedRoomTest.whatItCannotHoldIsStillPassedOnOnlyOnce` is expected to fail. The second has none.
