# B731: an outsider got a message after its replacement

**How it showed.** With no client, cy fetched a brief "cancel", and later the "go" that it had replaced.

**Cause.** Tombstones travel as claims, and an outsider got no records.

**Fix.** It gets the tombstones, and asks whenever the claims have changed.

**Test.** `OutsiderTest.aReplacedMessageDoesNotFollowItsReplacement`.

**Found by.** A tester of the fixes, a model.
