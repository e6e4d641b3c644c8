# B2242: a buried message reappeared when its tombstone ended

**Found by** the model tester of kept messages.

**How it showed.** A node that had been switched off learned that its keyed message was replaced, and hid it. 24 s later it listed and told it again.

**Cause.** A tombstone only hid the row, which outlasted it by the time switched off.

**Fix.** `Burials` deletes the row in the transaction that stores the tombstone. The tombstone's name is a hash, so it now also names the last message that it buries.
*Cost:* ten bytes a tombstone. A node that has missed that very message reads the feed once for each transaction with such tombstones.

**Test.** `FinalFateTest.aBuriedMessageStaysAwayWhenItsTombstoneEnds`.
