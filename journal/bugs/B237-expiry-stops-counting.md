# B237: a publication was heard long after its Message Expiry

**How it showed.** `open`, good for 5 s and not retained, reached a valve after 15 to 18 s, and said that it had 5 s left. It had waited behind 9 MB of other clients, at a paused node, or at the subscriber's paused bridge.

**Cause.** It aged only in its client's outbox and its subscriber's inbox.

**Fix.** One that has an expiry is sent with a date (O17), as retained ones are, and the bridge that reads it takes off the wait. It costs such a message up to 12 bytes. Its PUBACK still says only that the members hold it.
A date that was too early would have dropped a fresh publication: see [B241](B241-dates-too-early.md) and [B248](B248-expired-on-an-estimate.md).
The latter left a wait in the network uncounted, until nodes came to [measure the slip of their clocks](../last-wrong-answers.md#a-wait-in-the-network).

**Test.** `ReconciliationTest.aPublicationThatIsNotRetainedAgesOnItsWayToo`. In the three cases it is no longer heard (one run each).

**Found by.** A tester.
