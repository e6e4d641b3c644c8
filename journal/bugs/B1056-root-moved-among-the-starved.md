# B1056: a starved root stood aside for members that were as starved

**Found by** a draw of `OverloadTest.aCrashCostsEachGroupOneView`.

**How it showed.** A crash cost two groups a second view.

**Cause.** The root judged its children by their last packets ([B545](B545-starved-root.md)). A view change is just when overloaded members have a quiet moment.

**Fix.** A root counts only the children that have not been starved for 5 s (T13). With [B1055](B1055-flush-had-one-share-of-the-checks.md), that test fails none of 200 draws, where it failed 2 of 100.

**Test.** `StarvedMemberTest.itStaysIfTheOthersHaveOnlyAQuietMoment`. Its leave has counted as a split since [B2685](B2685-a-starved-root-makes-a-crash-late.md), so it is `soItDoesIfSomebodyJoinsInThatMoment` that needs this fix.
