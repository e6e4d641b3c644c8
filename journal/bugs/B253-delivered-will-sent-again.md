# B253: a stop sent a delivered will again, after its client was back

**How it showed.** A gauge lost its bridge and said `online` at another. The first was then stopped, just as a far member lost its link. Subscribers heard `offline`, `online`, and 2.7 s later `offline` again.

**Cause.** [B215](B215-wills-behind-a-backlog.md)'s fix sends a second, urgent copy of a will that has no outcome, in case the node still holds it. But one that is delivered has no outcome either, until every member has confirmed it.

**Fix.** The bridge notes when its own will is delivered to it, and sends no such copy after that. It costs a look-up for each of its own messages while a will is in flight.

**Test.** `ArrivalsTest.butNotOneThatHasBeenDelivered`. On real processes the will now comes once, retained or not (one run each).

**Found by** review.
