# B50: a member stalls every change of view, and the logs name honest nodes

**How it showed.** A member's answer lists a name twice, a revoked name or a message that it never serves. In a test at 823493d no view came in 300 s, and the logs named an honest joiner and at times the root.

**Cause.** The parent accepts the answer. The fault is found only at the root, where the branch is no longer known, and the root calls the same children again.

**Fix.** None yet. Find the fault where the answer is taken, log the branch, and call again without it.

**Test.** `OpenHolesTest.aMemberThatSpoilsItsAnswersDoesNotStopTheGroup`, expected to fail.

**Found by** review.
