# B188: values that had expired or been cleared pushed out the only live one

**How it showed.** `ops/config` was retained, and then 150 photos that expired after a second, or 30,000 topics that were each set and cleared. Afterwards no bridge served anything.

**Cause.** An expired value kept its body, and a clearing its entry. Overflow went by date alone, and its horizon (B132) then took every older value.

**Fix.** On overflow expired values lose their bodies first. If clearings then take most of the group's bytes, the oldest are dropped, under a horizon of their own. A bridge that hears of a later one than its own drops its older values,
which may have been cleared, and takes back those that a bridge with that horizon sends again.
At first it also dropped what its own side had published during the split. It now keeps that, and asks for another round (`norDoTheyCostTheOtherSideWhatItPublishedInTheSplit`).

It costs a field in digests and in values that are sent again. A bridge that was away serves none of its older values until they have come again.
If both sides of one split drop over 4 MiB of clearings, the side that dropped the younger decides which older values stand, and may hold one that the other had cleared. So may a side that set a topic which the other then cleared and forgot. Before, both lost all of them.

**Test.** `ReconciliationTest.valuesThatHaveExpiredDoNotPushALiveOneOut`, and the two tests after it. In both first cases `ops/config` is now served.

**Found by.** A tester.
