# B56: nodes that met through a peer that had died did not find each other

**How it showed.** Two nodes named only a hub, which died before they joined a group. Each stayed alone. So did two that had met before, after a cut of 20 s while they shared no group.

**Cause.** A node learned addresses only from rosters and referrals, so the leaves of a star never heard of each other. And a neighbour that had called was never probed once its link was down.

**Fix.** D7: `Introductions` tells each neighbour of up to four others, and `Reserves` probes them, and their introducer, while that is silent. A node that remembers fewer than four peers remembers these too.

It adds a frame, `Introduction`, of about 100 bytes. One goes to a neighbour when it first calls and when those beside it change, and over an uplink only when that has room.
An idle network in good health sends nothing more. While a neighbour is silent, a node sends one more probe or dial in 6 s, or in 0.75 s if it is the backbone's root or has just lost that, and only when its uplink has room. Those beyond its site are 3 s apart.

At first everyone who had sent a beacon was introduced, which took `quiet-radio` from 48 to 53 kbit/s on an uplink. Now only given peers and the backbone's edges are.

**Test.** `LostHubTest`, with up to 24 nodes in three sites. On real processes the two pairs met in 0.9 s and 0.4 s.

**Found by** review, and the promise check.

**A second try.** A tester found that the first fix slowed the way round a bridged cut, from 10 s to 15 s on average. Each link that failed changed the ring, the news went into the cut,
and more silent links shared the probes. Far neighbours are now told of changes only after 30 s without a failed link, and the mean is 10.6 s. `QuietIntroductionsTest` holds it.
