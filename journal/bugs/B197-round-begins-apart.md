# B197: bridges that saw a round begin seconds apart kept the older value, or disagreed

**How it showed.** Behind a burst on 64 kbit/s, a request to compare reached two bridges 2.8 s apart. One then retained `open`, and the other `shut`, which was 2 s younger.

**Cause.** Ages counted from when each bridge read the request, so `open` won. [B131](B131-first-stamp-read-late.md)'s fix then corrected ages by the nodes' dates at one bridge and not at the other.

**Fix.** Ages count from the date of the request, or in a view's own round from that of its first digest. All bridges again compare the same ages, and one corrects a date only when the round is over.
It costs nothing, but `age_ms` may be negative.

**Test.** `ReconciliationTest.theLaterWinsThoughTheBridgesSeeTheRoundBeginSecondsApart`. In the first case both now retain `shut`.

**Found by.** A tester.
