# B815: a short wait in the network did not age a message

**Found by** a model that read the list of limits, and doubted this one.

**How it showed.** A message's date was up to a second too late, 2.8 s in a recorded run on congested links, or 8 s after a run of freezes, so it passed as fresh for that much longer.

**Cause.** O17 gave only the latest date that fits, since nothing may expire early.

**Fix.** It also gives the earliest, from which [the least time left](../kept-messages-say-what-is-known.md) is counted. A view cannot have begun at a sender before the receiver answered its call.

**Test.** `DatesTest.aShortWaitInTheNetworkIsWithinTheBounds`.
