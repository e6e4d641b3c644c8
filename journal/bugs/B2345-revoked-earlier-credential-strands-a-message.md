# B2345: a message is stranded if its only holder loses the group, and its earlier credential is revoked first

**Open.** Found while mending [B2324](B2324-lost-grant-strands.md).

**How it shows.** A device keeps a message while it is cut off, and the roster then takes that group from it. A deputy's end revokes its earlier credential before the heal. The recipient gets neither the message nor a gap.

**Cause.** Only the earlier credential lets the device in to hand over (G17), and a revoked one must let it in nowhere. Nothing else brings word of the message.

**Test.** `StrandedMessageTest.evenIfADeputysEndHasRevokedTheEarlierCredential` is expected to fail, and would accept a gap. The test before it, without the revocation, passes.
