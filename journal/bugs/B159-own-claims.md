# B159: a node's own claims were dropped, the same ones each time

**How it showed.** Two nodes at two sites each headed 150 groups, and never met in the one that they had joined last. Each stayed in a view of one.

**Cause.** B112's fix queued only the claims that a node passes on. Its own were dropped while the link to a far backbone parent was flooded (V15), and they fall due in one poll and in one order.

**Fix.** Those that find the link flooded wait in the same queue. On real processes the last group had one view after 1.4 s. *Cost:* none.

**Test.** `ManyClaimsTest`.

**Found by** the promise check.
