# B39: a device without the grant stopped a group with ten packets a second

**How it showed.** Bare headers whose clock jumped ahead made a root take its uplink to carry 6.4 kbit/s. After a crash there was
no common view for a minute. A far device that stated the node's label could do the same with `UplinkNews`.

**Cause.** Every link's reports went to the one controller of the uplink, and every near peer was believed on the site.

**Fix.** A peer that may join none of the node's groups is a *bystander* (L15). It has no say on the uplink's delay, loss or
capacity, on outages, or on the site's name. It is the groups that the node is in that count, so a pattern among its own grants
opens nothing. The cost: nodes of one site that share no group, and have unlike grants, each find out about the uplink for themselves.
A device that is granted one of a node's groups can still slow its others, until it is revoked.

**Test.** `BystanderTest`. `FalseNewsTest`'s liars now have the grant, since that is whom its bounds concern. On real processes
the view after the crash came in 2.9 s.

**Found by.** Review.
