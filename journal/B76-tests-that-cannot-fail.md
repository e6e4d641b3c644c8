# B76: two tests passed with the failure detector off, and none ran the known failures

**How it showed.** With no verdict ever given, all 11 cases of `BridgedCutTest` and `SingleBridgeTest` passed. One known failure exited 0.

**Cause.** The two asked only that all hold one view, which a group that never noticed the cut does too.

**Fix.** Both now also have every member send, and all must hear all. That showed how slow the repair is ([B93](B93-bridged-cut.md)). `KnownFailuresTest` runs `scenarios/known-failures/`.

`NetnsIT`, `HostsIT`, `FloodIT` and `NarrowPathIT` presume that no node is paused for over 500 ms. For a while they were skipped if they failed after the machine had held a thread up. A review found that this excused any failure, even one that Harrow's own busy threads had caused, so it was undone.
Ports are claimed below the kernel's own range (`Ports`), where they used to be found, closed and used later. `CommandsIT` no longer hangs if a site is renamed, `RevocationIT` bears a view in between, and `ReaddressingIT`, which the old view could satisfy, needs a message that all three hold.
The tests also run a short outside check, and random faults under heavy traffic (`LoadedHuntTest`).

Still open: by reading, those four can fail on a machine that stalls, as can tests of the commands and the bridge. No test shows that.

**Test.** With `FailureDetector.suspectAtUs` and `deadAtUs` returning `NEVER`, the two tests of bridged cuts now fail.

**Found by** review.
