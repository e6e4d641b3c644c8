# B66: verdicts come late after bad times, and members chase routes to a dead root

**How it showed.** On the simulator at 823493d, a split after a spell of loss took 5.9 s. After a cut through sites at 600 ms, no full view came while the split lasted.

**Cause.** A link keeps the number and spacing of probes that it learned in bad times. And nothing dates a route, so orphans try one stale route after another.

**Fix.** While no far peer at all has been heard for 1.5 s, loss is not the cause, and a verdict needs only the probes that the promised loss asks for (L9). `hunt-1021119` was late under 3 draws of 40, and is under none.
A way to the root that was heard of while the member's own was sure is not kept, nor is an invitation once the member has replied that all is well, unless it is the root's (T9). `hunt-804126` was late under 10 draws of 10, and is under 3 of 20. *Cost:* none measured.

**Still open:** a lead that was sure when it was sent can still be passed on after the root is gone. The whole cure for routes is a sequence number from the root, as in Babel.
Tried in vain: three helpers in place of all; closer probes; counting an orphan's new place as unsure until its new parent leads it (2 late draws of 10, against 1).

A later fix mends the long round trips. Once no far peer at all has been heard for longer than a queue can explain, verdicts and searches reckon with 650 ms at most (L9). `hunt-1058164` and `hunt-1038301` were late under 8 and 10 draws of 20, and are under none of 30.
*Cost:* a node whose every far link is beyond the limits, with round trips of over 4 s, can give one up for nothing.

**Test.** `WatchTest` and `StaleRouteTest`. `regressions/hunt-804126` now passes its ten draws, though 2 of 40 are late. `regressions/hunt-342-shrunk` is expected to fail, where the side holds together by a link with a round trip of 2 s: the verdict takes over 2.5 s, and the roll call 3.

**Found by** review.
