# B692: lists stayed incomplete for good after a resignation

**How it showed.** Ben was cut off while ana was naming 18 absent devices, and ana then resigned. Ben learned them all from cho, yet both lists stayed incomplete, after a restart too.

**Cause.** G13's doubt is a count of those who belong. A leave put that count out of reach.

**Fix.** The count fell with each leave that the node learned of. It has since given way to a census (B694).

The tester's script still failed once afterwards, with none of the 18 names at ben. The first guess was a count that had risen wrongly, but a test of that passed on the old code.
It was [B523](B523-list-stuck-after-a-heal.md), which had not been mended yet. A simulation of the script shows the same symptom just before that fix, and in none of 40 seeds after it.

**Test.** `OutlastingTest.aDoubtEndsOnceAllAreNamedThoughItsTellerHasResigned`, and `aDoubtEndsAtAMemberThatItsHolderHadNeverReached`.

**Found by** a tester of the fixes, a model.
