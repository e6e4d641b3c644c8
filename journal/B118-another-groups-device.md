# B118: a device of another group can stop a group that it was not granted

**How it showed.** It is what remains of B37 and B39. A device that shares any one group with a node can throttle that node's site, or load the links that both groups use.

**Cause.** The site and its uplink serve all of a node's groups, and the node believes any peer that is granted one of them (D6, L15).

**Fix.** None yet. One vote for each link has not been tried.

**Test.** `OpenHolesTest.aDeviceOfAnotherGroupCannotThrottleTheSite`, expected to fail. It shows that the lie is believed. No test shows the loading of links.

**Found by** review.
