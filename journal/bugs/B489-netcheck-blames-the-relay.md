# B489: `netcheck --group` blamed a relay

**Found by** the `operator` tester, a model.

**How it showed.** It failed on a sound network, and advised granting the relay the group.

**Cause.** It asked the grant of every peer.

**Fix.** A relay needs none.

**Test.** `NetcheckTest.aRelayNeedsNoGrant`.
