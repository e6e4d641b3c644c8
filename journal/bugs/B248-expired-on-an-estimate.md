# B248: a fresh publication was dropped as expired

**How it showed.** A node was frozen ten times for 0.7 s with its clock standing still, and no view followed. After that its commands, good for 5 s, were acknowledged in 50 ms and heard by nobody elsewhere.

**Cause.** O17 estimates the wait in the network from the view's age at both ends, so time that the sender's clock has lost counts as a wait until the next view. [B237](B237-expiry-stops-counting.md)'s fix let publications expire by that date.

**Fix.** A delivery also has a `sure_date_ms`, which counts only the wait before sealing and the wait since its arrival. Each is timed by one clock. A publication that is not retained expires by that.
*Cost:* one more field for clients in a dated `message`, and no change on the wire. A wait in the network no longer ages such a publication, which reopens that part of B237.
Retained values had the fault before B237's fix. Each now has two dates: it is compared by the estimate, as before, and expires by the sure one. A value that is sent again says how far apart they are.
*Cost:* `spared_ms` in such a value's envelope. A wait in the network no longer ages a retained value either, so it is served that much longer.

**Test.** `ReconciliationTest.aFreshPublicationIsHeardThoughItsSendersClockHasLostTime`, `DatesTest.theSureDateCountsTheWaitsAtBothEnds` and `andNoEstimate`. For retained values, `ReconciliationTest.andSoIsARetainedOne` and the test after it. On real processes all five commands are now heard, and B237's three cases still pass; five retained ones are heard too, where none was (one run each).

**Found by** review.
