# B1114: a release that found no room was never made again

**Found by** a tester of the clients, a model.

**How it showed.** While other programs filled the node's room, a dead client's will did not fire, and a polite one's fired later.

**Cause.** The bridge only logged the refusal.

**Fix.** It asks again until the node has taken it. If the client comes back first, the bridge publishes the will itself, and spares the new claim.

**Test.** `WillsTest.aReleaseThatFindsNoRoomIsMadeAgain`, and the next.
