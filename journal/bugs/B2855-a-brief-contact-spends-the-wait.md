# B2855: a revoked device's own brief contact spends the wait that should keep it out

**Open.** Found by a model tester of [the one deadline for silent peers](../one-deadline-for-silent-peers.md), which caused it.

**How it shows.** A revoked device is in range for 1.5 s, is kept out, and goes. Four seconds later all meet, and the peer that knows stalls for 3 s. The device is in a view after 1.4 s, and read 16 messages.

**Cause.** `Meeting` lets all who come within 10 s share the first one's deadline, even if that meeting came to nothing.

**Not tried.** The deadline could begin anew if nobody was let in and the first device has been lost. But an honest device whose contacts are all shorter than the wait would then never get in while a peer is off, so that needs the trials of short contacts.
The design stays, since it closed five ways in that needed no such timing.

**Test.** `AskBeforeTrustTest.hisOwnBriefContactDoesNotSpendTheWait` is expected to fail.

**Two leads of the same tester.** The deadline is shared by all of a node's groups, so frequent visits in any may keep it short. And a past member whose link never broke is not asked about again, however long ago it was cleared (`Vetter.hasStayed`), as before this design.
