# B149: a node that kept nothing waited 47 s for the revocations at its third start

**How it showed.** A hub that was in no group held 500 revocations. A node that kept no state was restarted twice. It then had no answer for 47 s, and meanwhile shared a key with a revoked device.

**Cause.** A bystander got one whole list at full speed, and rested after each further one (R5), although each of its runs needed it.

**Fix.** A new run gets the list at once, for five runs in a row and then one a minute. The cost: a hostile bystander can draw that many more lists. A node that keeps nothing and restarts more often than that still waits.

**Test.** `CostlyFramesTest.aNodeThatKeepsNothingGetsItAtEachStartButNotWithoutEnd`.

**Found by** a tester.
