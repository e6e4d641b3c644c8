# B902: one long line cut a slow phone off for good

**Found by** the tester of clients and connectors, a model.

**How it showed.** After a line of 59,000 bytes at 64 kbit/s, the page neither read nor sent.

**Cause.** Only a whole line counted as a sign of life, so the feed was ended after 6 s and asked for again.

**Fix.** Any piece counts.

**Test.** `ReadingIT.aLineThatTakesLongerThanTheSilenceAllowedStillArrives`.
