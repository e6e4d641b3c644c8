# B2345: a message is stranded if its only holder loses the group, and its earlier credential is revoked first

**Open.** Found while mending [B2324](B2324-lost-grant-strands.md).

**How it shows.** A device keeps a message while it is cut off, and the roster then takes that group from it. A deputy's end revokes its earlier credential before the heal. The recipient gets neither the message nor a gap.

**Cause.** Only the earlier credential lets the device in to hand over (G17), and a revoked one must let it in nowhere. Nothing else brings word of the message.

**It cannot be delivered safely.** A message that was saved before the end has the same bytes as one that the device signs afterwards, under the same credential and an earlier date. A node that took the first would let a device speak for ever in a group that was taken from it.
The operator can tell them apart: once the device is granted the group again, the message gets out, if it has not expired.

**A gap is possible, and was not built.** A gap for each lapse (G16) would mostly be untrue. A true one needs the device's word, so a member would have to take a feed's header from a peer that is not granted the group. No frame of the store may come from such a peer today, and a gap needs a feed.

**Test.** `itStillGetsOutIfTheGroupIsGrantedAgain`. `StrandedMessageTest.evenIfADeputysEndHasRevokedTheEarlierCredential` is expected to fail, and would accept a gap. The test before it, without the revocation, passes.
