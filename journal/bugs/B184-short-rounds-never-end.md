# B184: with many retained topics and frequent views, the bridges never agreed

**How it showed.** With 300 topics at 80 ms, and a `harrow pub` every 10 s, one bridge still served `open` 112 s after a heal, and the other `shut`.

**Cause.** A set is sent again one value for each round trip, and every view began again with the oldest.

**Fix.** Each bridge notes when it last heard each topic sent again. A set goes by turns from the topic that has waited longest and from the youngest value. So what changed in a split comes early, and
short rounds add up to a whole one. It costs a map entry for each topic, and up to half of a round that is cut short is spent on young values again.

**Test.** `ReconciliationTest.bridgesAgreeInTheEndThoughEveryRoundIsCutShort` and `andWhatChangedInTheSplitGoesFirst`. In the first case both now serve `shut`.

**Found by.** A tester.
