# B2200: a busy uplink stops the store's exchange

**Found by** the model tester of kept messages.

**How it showed.** Plain sends filled three quarters of 500 kbit/s. An urgent kept order expired after 88 s in one view with two holders, with no gap. Followers stalled in the same way (B2141), since no echo or listing crossed either.

**Cause.** `Lanes.hasRoom` sent nothing while the budget was full. After congestion the budget counts on half the capacity, so a moderate load read as full for good. Within a neighbour's queue, too, a stream of replies could keep polls and files waiting for ever.

**Fix.** `BackgroundGate` decides for the exchange, the register and credentials (L21), and gives a kind that has waited a share. In a neighbour's queue, topics share the link by bytes (`TopicQueue`). A flood gives up about 6% of a full uplink while something waits. The order came after 2 s.

**Test.** `BackgroundGateTest`, `TopicQueueTest`, and `StrainTest.aDeviceThatWasAwayCatchesUpOverFullUplinks`.
