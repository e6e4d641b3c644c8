# B97: if the bridge that spoke for a digest stopped, the others never agreed

**How it showed.** After a heal, the bridge that was sending 200 values again got SIGTERM, and its node stayed in the view. 40 s later a
third bridge still served 198 stale values.

**Cause.** Only the first to announce a digest speaks for it, and nothing but a view began another round.

**Fix.** A bridge that has heard none of its remaining values for 10 to 20 s sends them itself. Second copies are harmless, and a link that
is so slow may now carry some.

**Test.** `ReconciliationTest.ifTheBridgeThatSpeaksForADigestStopsAnotherTakesOver`. In the first case both remaining bridges now have all
200.

**Found by.** A tester.
