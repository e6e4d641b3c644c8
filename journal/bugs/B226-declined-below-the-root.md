# B226: a member that declined below the root was left out

**How it showed.** In a random network at 89 ms, a one-way cut left two sites out of a view, although they hung from the tree by another way.

**Cause.** Their head took the call from the root, which it still heard, and so declined it from its new parent. Its answer never reached the root. Only the root's own children were called again after a decline ([B62](B62-left-out.md)).

**Fix.** A parent tells the root of a member of its view that has declined, as of one that came too late. The root calls again, once, unless that member has answered by another branch (V5). *Cost:* a frame for such a decline, and a second roll call in place of a second view.

**Test.** `DropoutTest.oneThatDeclinesBelowTheRootIsNotLeftOut`.

**Found by** review.
