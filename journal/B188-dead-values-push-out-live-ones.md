# B188: values that had expired or been cleared pushed out the only live one

**How it showed.** `ops/config` was retained, and then 150 photos that expired after a second, or 30,000 topics that were each set and cleared. Afterwards no bridge served anything.

**Cause.** An expired value kept its body, and a clearing its entry. Overflow went by date alone, and its horizon (B132) then took every older value.

**Fix.** On overflow expired values lose their bodies first. If clearings then take most of the group's bytes, the oldest are dropped, under a horizon of their own. A bridge that hears of a later one than its own drops its older values,
which may have been cleared, and takes back those that a bridge with that horizon sends again.
At first it also dropped what its own side had published during the split, and then still did if it had been out of the group, or had never met the other. Now the horizon comes with a version vector of what the dropped clearings had replaced (`Buried`),
so only values that the clearing side had seen are dropped. That takes the place of the dates at which nodes were parted.
A bridge that had never been away still dropped its older values, if another had less room. Now a digest also stands for the live values within that vector, and a bridge that has the same keeps them. Live values are sent again before old clearings.
Clearings also go first if they take most of the bytes of all groups together.

It costs a field in values that are sent again, and three in digests, with up to 256 stamps. A bridge that was away serves none of its older values until they have come again.

**Still open.** A forgotten clearing cannot beat a value that it had not seen, which the other side set earlier in the split. Nor is it heeded by a side that has dropped younger clearings itself.
A topic that was cleared and forgotten looks just like one that was never set, so no bridge with bounded memory can tell. The first fix, which dropped all such values, lost live ones. A hash of each topic would only put the bound off.
`aForgottenClearingBeatsWhatTheOtherSideSetEarlierInTheSplit` is expected to fail.

Acknowledged values that nobody cleared can also still be lost, in two ways. Each was seen twice in two runs of real processes, with 30,000 clearings in a split. No fix has been tried.

- A bridge's values do not leave in the order of their stamps across clients. `config` waited behind 100 readings while another client's later `job/0` reached the other side, which cleared it in the split. `Buried` then covered `config`, which that side had never seen, and after the heal neither bridge had it. Comparing by when a value went out, not by its stamp, should mend that. It has no test: one attempt in a single process did not show it.
- A bridge that has missed a clearing drops its older values before they have come again. The other bridge was stopped 3 s after the heal, and 75 of 100 were gone. They should be kept as doubtful until that side's set has come whole. `aBridgeThatMissedAClearingKeepsItsValuesUntilTheyHaveComeAgain` is expected to fail.

**Test.** `ReconciliationTest.valuesThatHaveExpiredDoNotPushALiveOneOut`, and the tests after it. In both first cases `ops/config` is now served.

**Found by.** A tester.
