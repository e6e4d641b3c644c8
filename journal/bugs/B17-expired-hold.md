# B17: a held send went out long after its `hold_ms`

**How it showed.** A node was paused for 10 s while it held a send with a `hold_ms` of 1,000. The send then went out, and was `stable`.

**Cause.** `Outbox.place` looked at the deadline only if something was still in the way.

**Fix.** A held send whose time has run out is refused, whatever the state of the way. *Cost:* so is one whose time ran out in the last tick before it could have gone.

**Test.** `PausedHoldTest`. On real processes the send is now refused when the node wakes.

**Found by** review.
