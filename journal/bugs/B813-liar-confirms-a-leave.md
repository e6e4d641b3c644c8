# B813: a lying member could have a leave confirmed

**Found by** a model that read the list of limits, and doubted this one.

**How it showed.** The leaver was told `confirmed` while another member still sent under its key.

**Cause.** `Departure` took one member's word for all the others.

**Fix.** [Each member speaks only for itself](../leaves-proved-by-tags.md), mostly by a tag in a sum (V11, V17).

**Tests.** `MisplacedFrameTest.aLeaveIsNotConfirmedWhileAMemberStillSends` and `LeaveProofTest`.
