# B483: `status --watch` showed a frozen node as well

**Found by** the `library` tester, a model.

**How it showed.** It said "2 here" 45 s after the others had put the node out.

**Cause.** It waited for an answer without a limit, with the last page on the screen.

**Fix.** After 2 s it says that the node is not answering, and goes on waiting.

**Test.** `StaleNewsIT.aWatchedNodeThatFreezesIsNotShownAsWell`.
