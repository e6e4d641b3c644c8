# B80: a bridge that was stopped across a heal took its newer retained value for the older

**How it showed.** In a split, `open` was published at ben and `shut` at ana 5 s later. Ana's bridge was stopped from before the heal until
8 s after it. Both bridges then retained `open`.

**Cause.** Ages count from the beginning of the round, and a bridge took that to be when it read the view. Neither value had replaced the
other, so B6's lineages did not help.

**Fix.** A bridge notices when it has stood still for over a second. Until a message that it has sent since comes back, it takes part in no
round, and asks for a new one. It costs four readings of the clock a second, and one more round after a stall.

**Test.** `ReconciliationTest.aBridgeThatStoodStillAcrossAHealDoesNotTakeItsValueForOlder`, and the test after it. In the first case both
now retain `shut`.

**Found by.** A tester.
