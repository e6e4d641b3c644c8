# B76: two tests passed with the failure detector off, and none ran the known failures

**How it showed.** With no verdict ever given, all 11 cases of `BridgedCutTest` and `SingleBridgeTest` passed. One known failure exited 0.

**Cause.** The two asked only that all hold one view, which a group that never noticed the cut does too.

**Fix.** Both now also have every member send, and all must hear all. That showed how slow the repair is ([B93](B93-bridged-cut.md)). `KnownFailuresTest` runs `scenarios/known-failures/`.

`NetnsIT`, `HostsIT`, `FloodIT` and `NarrowPathIT` forbid a change of view or a late one, which presumes that no node is paused for over 500 ms. `HoldUps` now measures that, from the kernel's account of each thread's wait for a core.
If such an assertion fails and the machine did pause a process, the test is skipped and says so. Safety, memory and amplification are asserted regardless, and no limit was changed.
Ports are claimed below the kernel's own range (`Ports`), where they used to be found, closed and used later. `CommandsIT` no longer hangs if a site is renamed, `RevocationIT` bears a view in between, and `ReaddressingIT`, which the old view could satisfy, needs a message that all three hold.
The tests also run a short outside check, and random faults under heavy traffic (`LoadedHuntTest`).

Still open: by reading, tests of the commands and the bridge presume a steady view too. No test shows that.

**Test.** With `FailureDetector.suspectAtUs` and `deadAtUs` returning `NEVER`, the two tests of bridged cuts now fail. `HoldUpsTest`. With one of its nodes kept from its core for 3 s, `FloodIT` was skipped; with that node stopped by a signal, as if it had hung, it failed.

**Found by** review.
