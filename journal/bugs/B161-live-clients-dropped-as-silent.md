# B161: a bridge that had stood still dropped live clients as silent

**How it showed.** A gauge with a keep-alive of 2 s published twice a second, and the bridge was stopped for 4 s. Subscribers got its will, and
not its readings.

**Cause.** On waking, the idle timer ran before the socket was read.

**Fix.** The bridge looks again 250 ms later, and drops a client only if still nothing has come. So a will is that much later.

**Test.** `WireTest.aClientIsDroppedAsSilentOnlyIfNothingOfItsWasWaitingToBeRead`.
In the first case all readings now arrive.

**Found by.** A tester.
