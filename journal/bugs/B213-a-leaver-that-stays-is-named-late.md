# B213: a leaver that stays under another member is named late

**How it showed.** A hostile member told the root that it had left, and went on spoiling roll calls while it hung from another member. It was named after 33 s, not within 25. The test had been made to wait until it hung from the root, which hid that.

**Cause.** Its parent still took it for a member. The root knew better, but marked it only in the ever rarer moments when it was a neighbour.

**Fix.** A member also marks a device that has told it that it has left, and then reports or answers (V13). An honest leaver does neither. It costs nothing.
One that says nothing at all after its leave was out of the view within 20 s, and named within 30 s, in one simulated run before this fix, which does not touch that case.

**Test.** `UnlistedTest.aLeaverThatStaysIsNamed`, without the wait again.

**Found by** review.
