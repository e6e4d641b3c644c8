# B181: a refused second copy is not tried again, and a run under another authority wipes both

**How it showed.** The credentials' disk was full for a moment as a revocation came, and the second copy was never written. And a node that ran for 8 s with another authority's credentials had no revocations once its own were back. In both cases the revoked device got in.

**Cause.** Only the first copy was tried again. And a node saved only the statements that it could verify.

**Fix.** The second copy is tried every second, and at the stop. Statements that do not verify are saved as they were. *Cost:* the warning about one that is damaged may recur at each start, until its line is deleted from both copies.

**Test.** `StateDirectoryTest.andIsTriedAgain` and `ForgottenRevocationTest.aRunUnderAnotherAuthorityLosesNone`. On real processes the revoked device now stays out in both cases.

**Found by** a tester.
