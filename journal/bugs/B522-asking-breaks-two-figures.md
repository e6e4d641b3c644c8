# B522: asking before trusting breaks two figures (open)

**Found by** the tests, once [R7](../asking-before-trusting.md) was in.

**How it shows.** A twin takes over in a mean of up to 5.63 s, against 5.5, and in one draw of 24 not within 10 s. A comparison of registers takes 1,246 bytes, against 1,200.

**Cause.** A device now waits while it is asked about. The further bytes were not traced. The fix closes a leak, so it stays, and so do both figures.

**Test.** `TakeoverTest.evenOnLongPathsIfTheFirstLeavesPolitely` and `RegisterTest.comparingCostsInProportionToWhatDiffers`, listed in `security`'s `open-bugs.txt`.
