# B663. An acknowledged gap hid the later expiry of an earlier message

- **Found by** a tester of the fixes, a model.
- **How it showed.** A consumer left an order unacknowledged, and acknowledged another author's gap. The order expired, and its next connection was told nothing.
- **Cause.** A gap is acknowledged by a cursor, which covers every earlier arrival. A loss is dated by its message's arrival, so the cursor also covered losses still to come.
- **Fix.** A gap counts as had only once the client has acknowledged the messages that it had been told by then. Otherwise it comes again at the next connection. Dating a loss by its expiry was rejected on paper: whoever had once missed a message of a feed would get a gap at each of its expiries. A gap that is acknowledged over a connection which has not joined as that consumer still counts at once.
- **Test.** `ConsumersTest.aGapCountsAsHadOnlyWithAllThatWasToldBeforeIt`.
