# B168: new nodes that wait for revocations form their groups late

**How it showed.** After B140's fix, on the simulator, 48 new nodes on six radios formed their groups in 10 to 11.5 s, not 4 to 6. The 158 of `thin-root` took 30 to 45 s, not 16, and its views rose from about 185 to 240.

**Cause.** A new node held back every frame about a group until its given peers had spoken, so no tree could form either. Inferred: with its neighbours silent, each node turned to far ones, and filled the uplinks.

**Fix.** It holds back only the frames of roll calls, without which there is no shared view (R6). The two cases take 5 to 6 s and 15 to 16 s again. `narrow-start` forms in time under six draws of eight, not one. `thin-root` still makes some 40 more views while it forms than it does with no wait at all.
The wait for a silent peer had ended just as its second dial left, and only the slow tree hid that. It now lasts a round trip more.
*Cost:* a first start joins up to 1.65 s later if a given peer is off, and in that time a revoked device can see the node's place in the tree.
[B171](B171-a-waiting-node-holds-its-group.md) has since replaced this: a node that waits stays out of the trees, and says so.

**Test.** `ColdStartTest`. `ForgottenRevocationTest` fails with the shorter wait.

**Found by** review.
