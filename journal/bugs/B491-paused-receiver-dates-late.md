# B491: a paused receiver dated a message by the end of its pause

**Found by** the `record` tester, a model.

**How it showed.** Once, a node that was paused for 8.7 s dated a message 8.5 s late.

**Cause.** A member went by the arrival of a datagram only if it delivered at once. A message that waited for a later poll, as for room at a client, was dated by that poll. This gives the same error in a test, but the run itself was not kept, so its cause is not proved.

**Fix.** Every member goes by the last arrival of entries, as the sequencer did. It costs nothing.

**Test.** `DatesTest.evenIfDeliveryMustWaitForALaterPoll`.
