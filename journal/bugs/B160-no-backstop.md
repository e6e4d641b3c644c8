# B160: a view that stood still for an unknown reason stayed so for good

**How it showed.** By B21 to B23, a frame was lost above its link. The group then stood still with every member reachable, and `status` said `open`. Each has been mended, but the next such flaw would have cost as much.

**Cause.** Nothing watched whether a view's messages were getting on.

**Fix.** Reports say whether a member is stuck or slow, and the root ends a view that has been stuck for 15 s with nobody slow (O16). It logs the cause `stall`, and counts it.
*Cost:* a byte in `Report` (wire version 4), and two reports for each spell of congestion of over 5 s. Messages that had not been numbered come back `unknown`. A flaw that leaves a link without room looks slow, and is not caught.

A tester then made it fire on a backlog that was draining through a downlink that had become thin. A sender now counts any growth of what is stable as a step, and a member is slow while a link of its own has seconds of messages to deliver.

Another found that this was not counted in a view whose first message was the one waiting. It is now (`regressions/first-word-behind-a-burst`).

**Test.** `StandstillTest` loses each kind of frame. `scenarios/regressions/bulk-behind-a-flood.toml` has a needless view if slowness is not reported. The tests of B21 and B22 want `stable` in the same view, and `LoadedHuntTest` fails if the backstop ever fires.

**Found by** review.
