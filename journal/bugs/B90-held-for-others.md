# B90: one client's held sends got every other client's sends refused

**How it showed.** A client held 1 MiB for `min_members`. Another client's short send to the calm group was refused at once.

**Cause.** The bound on held sends was for all of a group's clients together, and was applied before asking whether the send would be held.

**Fix.** The bound is for each client. The node's own 16 MiB bounds them all together. It costs nothing.

**Test.** `HeldForOthersTest`. On real processes the short send is `stable`.

**Found by** two testers.
