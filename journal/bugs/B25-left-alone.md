# B25: a node that was cut off from a large network ran out of memory

**How it showed.** A node in 100 groups, with 227 members missing, gained 3 MiB a minute and died in minute 34.

**Cause.** `Scout` kept every `Link` that it had asked until the next view. A link that got no allowance to dial was forgotten by `Links` within a second, so each round made and kept a new one.

**Fix.** The scout keeps names. It costs nothing.

**Test.** `LeftAloneTest` counts the links that an engine holds after ten minutes alone. It held 523 for 31 peers.
On real processes, with 302 missing and the clock run ten times as fast, the node still had 18 MiB live after 56 of its minutes.

**Found by** review.
