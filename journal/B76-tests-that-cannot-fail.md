# B76: two tests passed with the failure detector off, and none ran the known failures

**How it showed.** With no verdict ever given, all 11 cases of `BridgedCutTest` and `SingleBridgeTest` passed. One known failure exited 0.

**Cause.** The two asked only that all hold one view, which a group that never noticed the cut does too.

**Fix.** Both now also have every member send, and all must hear all. That showed how slow the repair is ([B93](B93-bridged-cut.md)). `KnownFailuresTest` runs `scenarios/known-failures/`.

Still open: by reading, `NetnsIT`, `HostsIT`, `FloodIT` and `NarrowPathIT` fail if the machine holds a node up for 0.5 to 1 s. No test shows that.

**Test.** With `FailureDetector.suspectAtUs` and `deadAtUs` returning `NEVER`, both tests now fail.

**Found by** review.
