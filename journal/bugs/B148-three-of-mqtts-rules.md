# B148: No Local, Maximum Packet Size and Message Expiry each had a gap

**How it showed.** A client that published straight after a SUBSCRIBE with No Local heard itself. A packet of 71 bytes was not sent to a client
whose limit was 71. A message with an expiry of 2 s that had waited 6 s for its subscriber was delivered, still saying 2 s.

**Cause.** A subscription counted only once its group was joined. A packet's size was an upper estimate. Only retained values were aged.

**Fix.** A subscription that waits counts too, and the size is exact. A message ages in its publisher's outbox and its subscriber's inbox, and its
node holds it for no longer than it has left. Its time in between, behind its group's other sends or on the network, is not taken off. It costs nothing.

**Test.** `WireTest.noLocalHoldsForAPublicationThatFollowsItsSubscribeAtOnce`, and the three tests after it.
All three first cases now give the right result.

**Found by.** A tester.
