# B813: a lying member can have a leave confirmed (open)

**Found by** a model that read the list of limits, and doubted this one.

**How it shows.** The leaver is told `confirmed` while another member still sends under its key.

**Cause.** `Departure` takes one member's word for all the others.

**Why it is open.** No fix was built. A leaver could ask each member itself, but a handshake with each of hundreds does not fit 5 s on a thin link. Summed tags, as for `stable`, would fit, but earlier builds give none. The liar holds the key anyway, so the harm is the false word alone.

**Test.** `MisplacedFrameTest.aLeaveIsNotConfirmedWhileAMemberStillSends`, which is expected to fail.
