# B692: lists stayed incomplete for good after a resignation

**How it showed.** Ben was cut off while ana was naming 18 absent devices, and ana then resigned. Ben learned them all from cho, yet both lists stayed incomplete, after a restart too.

**Cause.** G13's doubt is a count of those who belong. A leave put that count out of reach.

**Fix.** At first the count fell with each leave that the node learned of, and rose with each return. The tester's script then still failed in some runs.
That was not caught in the act. By reading, the count also rose for a member that was new to this node but had been counted already, and so stayed out of reach. The count is now gone (B694).

**Test.** `OutlastingTest.aDoubtEndsOnceAllAreNamedThoughItsTellerHasResigned`, and `aDoubtEndsWhenAMemberThatItCountedComesWithTheRest` for the second way.

**Found by** a tester of the fixes, a model.
