# B747: needless repeats and gaps for a consumer

**How it showed.** Acknowledged messages came again after a burst of 9,000, and after a stop behind a hung disk. A gap came for a message that the consumer had had.

**Cause.** Only 2,048 ranges were kept. Acknowledgements waited for an earlier write. Any unacknowledged message of the feed counted as lost, and a page could be older than a live copy.

**Fix.** The ranges are bounded by the messages held. A stop queues the rest. Held messages are no loss, and such a page is read again.

**Test.** `ManyHolesTest.aConsumerMayHaveAcknowledgedEveryOtherMessage`, `ExpiryTest.aMessageThatIsStillToBeReadIsNoGap`, and seed 1139 of `HuntTest`.

**Found by.** [The store's hunt](../store-hunt.md).
