# B277: false news of the uplink doubles an idle node's traffic (open)

**Found by** the tests, under several draws.

**How it shows.** A neighbour floods a node with such news. In 9 draws of 260 the node then sends too much to other sites. The cause is not recorded, and there is no fix.

**Test.** `FalseNewsTest.aFloodOfNewsCostsNothingFarAway`, listed in `security`'s `open-bugs.txt`.
