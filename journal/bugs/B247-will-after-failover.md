# B247: at a stop a will came after its client was back at another bridge

**How it showed.** A gauge reported 20 times a second, in a group with a member 300 ms away. Its bridge was stopped, and it said `online` at another 0.2 s later. Its will came after that, and subscribers were left with `offline`.

**Cause.** [B215](B215-wills-behind-a-backlog.md)'s fix held the will until every member had confirmed its client's last readings.

**Fix.** It does not wait for that. It goes at once as `urgent`, or as `normal` if one of its client's is in flight on its own topic.
*Cost:* from the start of a stop, it can overtake its client's last publications on other topics if they are held. One at QoS 0 that went as `normal` is not hurried later.

**Test.** `ArrivalsTest.atAStopAWillDoesNotWaitForItsClientsReadingsToBeConfirmed`. On real processes the will now comes first, retained or not, and B215's three cases on a thin link still pass (one run each).

**Found by** review.
