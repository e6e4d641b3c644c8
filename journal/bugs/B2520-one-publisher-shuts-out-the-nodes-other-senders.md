# B2520: one MQTT publisher on a thin link shuts out the node's other senders

**Found by** a model tester of the bridge's fixes. At 96 kbit/s, beside a camera with 20 frames of 40 kB in flight, none of the short lines from the node's socket arrived, nor any publication at QoS 0.

**Cause.** Since B2430 the bridge's sends have no hold that runs out, so it kept its whole window of 768 KiB in the node's line, which is served in order of arrival. That took longer than the 30 s for which others wait.

**Fix.** `Window` lets a group have open only as much payload as it has confirmed in about the last 8 s, and at least 32 KiB. The rest waits in the lane, where clients take turns.

**Not chosen.** Turns by client in the node's line would also bind other programs, but is a larger change.

**Cost.** After a pause, a burst of large publications needs a few round trips to reach the whole window. A link that suddenly turns thin must still drain one whole window. Below about 10 kbit/s, 32 KiB and one large publication still outlast a hold.

**Left.** Each group may have one publication open, and the groups share the link. A model tester's six cameras in six groups, on 96 kbit/s, had 11 of another sender's 14 lines refused. One bound for all groups was not built: a group whose sends are held would then stop the others.

**Test.** `WindowTest`. For what is left, its `soIsOneThatSeveralGroupsShare` is expected to fail.
