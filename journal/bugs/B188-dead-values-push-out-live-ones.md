# B188: values that had expired or been cleared pushed out the only live one

**How it showed.** `ops/config` was retained, and then 150 photos that expired after a second, or 30,000 topics that were each set and cleared. Afterwards no bridge served anything.

**Cause.** An expired value kept its body, and a clearing its entry. Overflow went by date alone, and its horizon (B132) then took every older value.

**Fix.** On overflow expired values lose their bodies first, and clearings have 8 MiB of their own. A clearing that is forgotten leaves no trace, so no bridge drops a live value for it.

Three earlier fixes kept a trace: a horizon, and then a version vector of what the forgotten clearings had replaced. A bridge that was away dropped its values within that, and each version lost acknowledged ones.
A vector has no gaps, but what a side has seen does: `config` waited in its outbox while a later value of its bridge crossed, and after the heal neither bridge had it. And values were dropped before they had come again, so 75 of 100 were gone when the other bridge stopped. All that is deleted.

What is left is the choice of which to forget. Most clearings in a flood are of topics that no other side ever saw. So those that one may need are piled apart: the topic was set when a round began, or it was cleared within 15 s before a member went. Overflow takes the oldest of the largest pile.

It costs up to 8 MiB more, and a field in values that are sent again. Digests lose three. Bridges that have forgotten different clearings send their sets again at each view. A value that was cleared is served by the side that missed it until the clearing has come again, where it was dropped at the first digest.

**Still open.** A topic comes back if its clearing is forgotten all the same: both sides first set it in the split, the pile of those that may be needed has overflowed too, or the bridge that holds it was out of the group with no view to show that. The vector covered the last two, at the price above.
A topic that was cleared and forgotten looks just like one that was never set, so no bridge with bounded memory can always tell. A hash of each topic would only put the bound off.
`aTopicThatBothSidesFirstSetInTheSplitStaysCleared` is expected to fail.

**Test.** `ReconciliationTest.valuesThatHaveExpiredDoNotPushALiveOneOut`, and the tests after it. The two losses are `aValueThatWasOvertakenIsNotTakenForCleared` and `aBridgeThatMissedAClearingKeepsItsValuesUntilTheyHaveComeAgain`.
On real processes nothing is now lost in either case, nor in the first two (one run each).

**Found by.** A tester.
