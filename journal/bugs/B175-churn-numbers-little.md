# B175: under churn, sends wait several times as long as they did

**How it showed.** On 100 random networks, the slowest sends' wait against what the network allows (the *stretch*) had risen from 3.4 to 6.9 at the 95th percentile.

**Cause.** Two fixes, by bisection on four of the networks. One was B140's wait at a start, which B171 mends. The other was [B28](B28-thin-root.md)'s: after a view that never reached all its members, the next numbered only 2 KiB until it had.
When a node crashes every second, every view lists one that is dead, so the group all but stopped. Slow start (B94) had no part in it.

**Fix.** The limit holds only if somebody may be slow: all whom the old view never reached are still there, or the sequencer's uplink is full.
With B171 and the fixes of the same days, the first 60 networks have a stretch of 1.29 at the median and 4.07 at the 95th percentile. They had 1.29 and 6.88, and before the regression 1.29 and 4.08.
One of them, which is at its uplinks' limit, left sends unconfirmed at its end. It did so too with the wait at a start undone and nothing else changed.
*Cost:* a slow site's flush can be longer if a member has also just died. B28's scenario was not measured again.

**Test.** `TroubledViewsTest.butNotIfTheFirstOnlyLackedAMemberThatIsGone`.

**Found by** review.
