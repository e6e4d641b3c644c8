# B731: a device outside the view gets a message after its replacement (open)

**How it showed.** With no client, cy fetched a brief "cancel" that had replaced a lasting "go". It restarted, "cancel" expired, and it met a member that held only "go". Its follower was told "go" (P77).

**Cause.** A tombstone travels as a claim, and `Reply` gives an outsider no records. So cy had the replacement without the tombstone of B412.

**Why it is open.** No fix has been tried. An outsider could be given the tombstones, and no other claims.

**Test.** `OpenOutsiderBugsTest.aReplacedMessageDoesNotFollowItsReplacement`, which is expected to fail.

**Found by** a tester of the fixes, a model.
