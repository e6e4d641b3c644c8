# B692: lists stayed incomplete for good after a resignation

**How it showed.** Ben was cut off while ana was naming 18 absent devices, and ana then resigned. Ben learned them all from cho, yet both lists stayed incomplete, after a restart too.

**Cause.** G13's doubt is a count of those who belong. A leave put that count out of reach.

**Fix.** The count falls with each leave that the node learns of, and rises with each return.

**Test.** `OutlastingTest.aDoubtEndsOnceAllAreNamedThoughItsTellerHasResigned`.

**Found by** a tester of the fixes, a model.
