# B2520: one MQTT publisher on a thin link shuts out the node's other senders

**Found by** a model tester of the bridge's fixes. At 96 kbit/s, beside a camera with 20 frames of 40 kB in flight, none of the short lines from the node's socket arrived, nor any publication at QoS 0.

**Cause.** Since B2430 the bridge's sends have no hold that runs out, so it kept its whole window of 768 KiB in the node's line, which is served in order of arrival. That took longer than the 30 s for which others wait.

**Fix.** `Window` lets a group have open only as much payload as it has confirmed in about the last 8 s, and at least 32 KiB. The rest waits in the lane, where clients take turns.

**Not chosen.** Turns by client in the node's line would also bind other programs, but is a larger change.

**Cost.** After a pause, a burst of large publications needs a few round trips to reach the whole window. A link that suddenly turns thin must still drain one whole window. Below about 10 kbit/s, 32 KiB and one large publication still outlast a hold.

**In several groups** each could still have one publication open. A model tester's six cameras in six groups, on 96 kbit/s, had 11 of another sender's 14 lines refused. The bridge cannot see which groups share a link, so it takes all that are slow to share one: their publications of over 4 KiB have one such bound together, and take turns. A group is slow if its last such took over 2 s. Those that have yet to confirm one share 128 KiB, apart from the slow ones ([B2776](B2776-far-groups-shut-out-a-local-one.md)). One that has not moved for 15 s is held, and no longer counts, or it would stop the others. The cost is that slow groups on different links begin one after the other.

**Left.** The sudden fall of a link, and links below 10 kbit/s. Only turns by client in the node's line would mend those.

**Test.** `WindowTest`. For what is left, its `norIsALinkThatHasJustTurnedThin` is expected to fail.
