# B2184: a relayed peer was counted as local and free

**Found by** the model tester of relays.

**How it showed.** Two metered devices with one `--site`, on an access point that keeps its clients apart, used 155 MB a day while `status` said 8.5.

**Cause.** Equal labels made a path near, whatever its route.

**Fix.** `Locality` takes a relayed path for far, whatever labels, round trips or a vote say.

**Test.** `RelayTest.aRelayedPeerIsNotLocalThoughItHasTheSameLabel`.
