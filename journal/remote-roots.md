# Remote roots

**The problem.** A hash drew the root's site, so nearly half the storms' groups had theirs in a convoy, 140 ms from everybody. A third of one quarter storm's slowest waits were in a group whose root was cut off with its convoy.

**The design** is T17. It uses the thin root's handover, and only before the group's first message, when a move loses no outcome.

| four valleys and four convoys, simulated; one run for each seed | roots in convoys | second views | calm wait p50, ms |
| --- | --- | --- | --- |
| by hash | 19 of 30; 16 of 27 | 0; 0 | 323; 321 |
| the root's own children volunteer | 16; 12 | 1; 2 | 319; 316 |
| the word goes up and down the whole tree | 0; 1 | 18; 14 | 309; 305 |
| **and a nominee is not provisional** | 1; 1 | 0; 0 | 310; 307 |

The last merge of a forming group seldom finds a valley directly below the root. And a nominee in a site that was still starting ranked last, so the root waited in vain and called. A longer wait did not help.
The wait p99 did not change; those runs cut off no convoy. With cold nodes and another seed, the roots in convoys fell from 10 of 25 to 2.

| random networks with unlike links | 7059 | 7085 | 7089 | 7093 | 7028 and 7070 |
| --- | --- | --- | --- | --- | --- |
| wait p50, ms: before, after | 335, 342 | 215, 212 | 400, 340 | 1,121, 817 | the same |
| wait p99 | 1,546, 1,867 | 954, 852 | 2,250, 1,659 | 3,661, 3,894 | the same |

**The cost.** A nominated root cannot be outranked, so it stays even if its uplink proves thin. Only sites within 70 ms of another volunteer, which leaves out most radios.

| not chosen | why not |
| --- | --- |
| a class of distance that each member states | Most members have no far link to measure. Those that disagreed would divide their site. |
| a handover once the tree has settled | It costs a view of the same members. |
| a handover at a later merge | It would come in the middle of a fault, and cost open sends. |
