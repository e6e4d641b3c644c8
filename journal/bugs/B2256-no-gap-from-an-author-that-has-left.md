# B2256: a message that expired at an author outside the group left no gap

**Found by** the store's hunt, in seeds 74001454 and 74050086.

**How it showed.** A node kept a brief message while the other device was away, and its program left. The message expired. The other device came back, within reach of the author, and heard nothing of it until a program joined there again.

**Cause.** A node goes back into a group while a message of its own is on no other disk. It stopped at the expiry, when it was still the only one that knew of the loss.

**Fix.** It goes on visiting until 10 s after it has been in step with a recipient that belongs (`UnheardExpiry`). `sole_holder` stays false meanwhile.
*Cost:* such a node stays in the group as a visitor, for as long as it offers that feed.

**What is left.** Nothing confirms that the recipient has taken the word. If that takes longer, the gap comes at the author's next time in the group.

**Test.** `CarrierTest.itBringsWordOfAMessageThatExpiredBeforeAnybodyHadItAndThenGoes`.
