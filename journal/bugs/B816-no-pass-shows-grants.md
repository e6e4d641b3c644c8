# B816: a device without a pass shows its groups to a relay (open)

**Found by** a model that read the list of limits, and doubted this one.

**How it shows.** `status` at the relay lists the grants of a device that version 0.1 enrolled.

**Cause.** The authority's one signature covers the grants too, so a relay cannot check the name without them.

**Why it is open.** No fix was built. Such a device could refuse relays, but learns that a peer is one only after its own dial, and its sites would be cut off until it was issued again. [A relay that checks nobody](../hidden-groups.md) would serve revoked devices.

**Test.** `RelayPrivacyTest.aDeviceWithoutAPassShowsNoGrantsEither`, which is expected to fail.
