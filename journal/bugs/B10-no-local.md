# B10: No Local hid messages from a client of the same id at another bridge

**How it showed.** One program ran beside two bridges with one client id. Ten publications at one were acknowledged, and the other got none.

**Cause.** The envelope's `origin` was the client id, which is unique at one bridge only.

**Fix.** It begins with the bridge's random id, at a cost of 17 bytes.

**Test.** `WireTest.noLocalHidesNothingFromTheSameIdAtAnotherBridge`. In the first case the other now gets 10 of 10.

**Found by.** Review.
