# B248: a fresh publication was dropped as expired

**How it showed.** A node was frozen ten times for 0.7 s with its clock standing still, and no view followed. After that its commands, good for 5 s, were acknowledged in 50 ms and heard by nobody elsewhere.

**Cause.** O17 estimates the wait in the network from the view's age at both ends, so time that the sender's clock has lost counts as a wait until the next view. [B237](B237-expiry-stops-counting.md)'s fix let publications expire by that date.

**Fix.** A delivery also has a `sure_date_ms`, which counts only the wait before sealing and the wait since its arrival. Each is timed by one clock. A publication that is not retained expires by that.
*Cost:* one more field for clients in a dated `message`, and no change on the wire. A wait in the network no longer ages such a publication, which reopens that part of B237.
**Still open** for retained values, where it is older than B237's fix: one date serves both to compare them and to expire them, and comparing needs the estimate. Giving them two was not tried.

**Test.** `ReconciliationTest.aFreshPublicationIsHeardThoughItsSendersClockHasLostTime`, `DatesTest.theSureDateCountsTheWaitsAtBothEnds` and `andNoEstimate`. `ReconciliationTest.andSoIsARetainedOne` is expected to fail. On real processes all five commands are now heard, and B237's three cases still pass (one run each).

**Found by** review.
