# B98: one congested group held up the bridge's publications to every other

**How it showed.** Forty sensors published to a group behind 128 kbit/s. An alarm to a calm local group then waited 31 s for its PUBACK.

**Cause.** One thread sent for all groups, and waited for room in the client's one window. Its queue had no bound.

**Fix.** `Lanes` gives each group a queue of 32 MiB, and lets it have as many sends open as are still free. The thread is gone. One group
alone now has 256 sends open at most, where it had 512. The node's own bound on a client's open bytes is still shared.

**Test.** `BridgeTest`. In the first case the alarms are now acknowledged at once.

**Found by.** A tester.
