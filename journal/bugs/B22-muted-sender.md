# B22: after a burst, a dropped send was never repeated

**How it showed.** Twenty-two nodes each sent four large messages, and then one talked on. Two far nodes had no outcome after 90 s, and could send nothing more.

**Cause.** The sequencer drops what is beyond 5 MiB, and senders repeat it. But they did so only while their link had nothing at all in flight, and the acknowledgements of others' messages kept it busy.

**Fix.** The repeat depends on its timer alone, which backs off from 10 s to 40 s. Making room for every window instead would take 39 MiB for 300 members, more than a node's ration.

*Cost.* A sender whose messages are only late may now repeat them over a busy link, as it already did over an idle one.

**Test.** `DroppedSendTest`. On real processes, every large send of the same burst had its outcome within 16 s.

**Found by** review.
