# B815: a short wait in the network does not age a message (open)

**Found by** a model that read the list of limits, and doubted this one.

**How it shows.** A message's date is up to a second too late, 2.8 s in a recorded run on congested links, or 8 s after a run of freezes, so it can pass as fresh for that much longer.

**Cause.** O17 compares the view's age at both ends, and allows a second for the view's own way, and more for each slip of a clock.

**Why it is open.** No fix was built. Each hop could add the wait that its link has measured, but the ages are sealed with the message.

**Test.** `DatesTest.aShortWaitInTheNetworkCountsToo`, which is expected to fail.
