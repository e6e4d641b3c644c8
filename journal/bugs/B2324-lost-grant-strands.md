# B2324: a roster that took a group away stranded its leave and its messages

**Found by** the model tester of the operator's tools.

**How it showed.** After a row lost a group, neither `harrow leave` nor `assign --leave` could take the device out of it, and a kept message that only it held never got out.

**Cause.** To resign and to hand over both need a credential for the group, and the node had thrown away the one that was still valid.

**Fix.** The node keeps its earlier credentials, and shows them on its links (G17). It uses one only to leave, or to hand over. [The design](../lost-grants.md) has the options.

**Cost.** Such a device sends each peer one more credential for each link, and the peer checks its signature.

**Test.** `NarrowedGrantTest`, and `RosterTest.aNodeStillHasTheCredentialOfAGroupThatItHasLost`.
