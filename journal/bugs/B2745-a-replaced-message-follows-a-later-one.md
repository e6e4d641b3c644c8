# B2745: a replaced message was told after a later one, just before its replacement

**Found by** the store's hunt (`--busy` 22040183), and traced by a model at the commit that showed it.

**How it showed.** Under load a follower was told an order, then an older position marked `unordered`, and four seconds later the position that had replaced it.

**Cause.** The author said that the position was replaced, so the order rightly passed it. Another member's stale copy then came ahead of the replacement, and was told at once.

**Fix.** Such a copy waits until the members have given all, and by then the replacement has removed it. It is not simply dropped, since a member's word could then hide any keyed message.

**Test.** `OvertakenTest.oneThatWasSkippedAsReplacedAwaitsItsReplacement`, and the one after it.
