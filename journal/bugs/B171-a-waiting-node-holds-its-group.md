# B171: a node that waits for its given peers holds up its whole group

**How it showed.** After [B140](B140-forgotten-revocation.md)'s fix, a node that started with one `--peer` off left the running members without a key for 1 to 1.5 s, and for up to 4.8 s if a peer answered from an address that could not be dialled. When fourteen started a second apart, up to 35 of a running member's 90 sends were `unknown`.

**Cause.** The node took its place in the tree at once ([B168](B168-slow-cold-start.md)). So the root called the roll, which ended the view, and the node then held the call until its wait was over.

**Fix.** Until then it has not joined, as far as others can tell: it greets nobody, claims no group, and says that it is absent (R6). Nobody waits for it or hangs from it, and no frame is held. A revoked device no longer sees its place in the tree.
*Cost:* a node whose clients join as it starts is in its groups about a round trip later. One that hears a peer, and finds nobody in the group, makes its view of one later by as long as it waited, but within 4.5 s of the join.

**Test.** `ForgottenRevocationTest.whileItWaitsTheOthersKeepTheirKey`. On real processes the members were without a key for 0.1 s at most in each of those cases, and with fourteen starts all 90 sends were `stable`.
B168's `cold-start` and `narrow-start` each passed under eight draws of eight.

**Found by** a tester.
