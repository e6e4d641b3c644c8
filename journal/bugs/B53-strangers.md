# B53: a laptop that started out of range never merged, unless it could reach the root

**How it showed.** A node made a view of one, and later came within range of a member but not of the root. The link was `up`, and 120 s later there were still two views.

**Cause.** Scouts look only for members that a view has lost, and the directory introduces only roots.

**Fix.** `Greeter` greets every peer that has a stream with this node, is granted the group and is not listed (T10). A given peer on the node's own subnet that does not answer is tried once a second, so that the link comes up in time.

A granted peer that is not in the group costs one `Hello` and one `Absent` for each membership. Asking all far peers so added 7 kbit/s to `quiet-radio`'s 48, so a member asks those only when it has seen a stranger claim the group. The faster dials stay on the local network.
A given peer beyond the subnet used to wait for its turn, so two whole teams whose only way to each other was such a dial took 6 s for each peer that the dialler knew. One that has never answered is now tried every 4 s, as far as the site's allowance for dials in turn goes (T8). A peer that is switched off for good costs each node that names it about 60 bytes a second.

**Test.** `StrangersTest`. On real processes there was one view 3.0 s after the link came up.

**Found by** review.
