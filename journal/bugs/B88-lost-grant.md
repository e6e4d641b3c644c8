# B88: members hung for good from a node whose new credential lacked the group

**How it showed.** A root came back under its own name with a credential that no longer granted the group. The others stayed `open` under its key, or `rekeying`, and sends had no outcome.

**Cause.** A search took any better-ranked name whose link answered. That node said that it was absent, but frames from a peer without the grant are dropped, and its healthy link drew no verdict.

**Fix.** A link that proves a credential without the grant is no offer. It costs nothing.

**Test.** `LostGrantTest`. On real processes the others have a view of their own, both after a sleep and after a crash.

**Found by** a tester.
