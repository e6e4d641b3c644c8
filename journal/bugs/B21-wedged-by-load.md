# B21: load alone stopped a group for good

**How it showed.** At about 5 MB/s through couriers, one node stopped delivering. No send had an outcome again, and `status` said `open`.

**Cause.** A child that gets its copies from couriers hears what is stable only every 2 s. Its log filled with entries that were stable already, and silently dropped the next. The link had delivered that frame, so nothing sent it again.

**Fix.** The log no longer needs that news to make room. The sequencer never runs more than 4 MiB ahead of what is stable, so whatever lies further behind the newest entry is stable, and is dropped (`Log.trim`).
Two siblings went with it. What a courier lost was sent again only if the uplink had room to spare, which other groups could prevent for ever; now it is sent after 30 s in any case (by reading; no test shows that one).
And an overflow of the reorder buffer now ends the view, whose flush makes up for it (with B18). Nothing changes on the wire.

**Test.** `LateNewsOfStabilityTest`. On real processes, eight nodes at 5 MB/s for 110 s kept their one view, and every send had its outcome.

**Found by** review.
