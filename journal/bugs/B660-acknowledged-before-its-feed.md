# B660. A message that was acknowledged while the disk failed came again

- **Found by** [the store's hunt](../store-hunt.md), seeds 313, 501 and 795.
- **How it showed.** A consumer had a message live while its node's disk was full, acknowledged it, and reconnected. When the disk recovered it was told the message again, or a gap if that had expired.
- **Cause.** A client takes its consumer's acknowledgements as they stand at its first page, but took only those of the feeds that the disk then held.
- **Fix.** It also takes those of absent feeds, and applies each when its feed comes. That costs a listing of the notes at each join.
- **Test.** `ConsumersTest.norDoesWhatWasAcknowledgedBeforeItsFeedReachedTheDisk`.
