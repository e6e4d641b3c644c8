# B76: two tests passed with the failure detector off, and none ran the known failures

**How it showed.** With no verdict ever given, all 11 cases of `BridgedCutTest` and `SingleBridgeTest` passed. One known failure exited 0.

**Cause.** The two asked only that all hold one view, which a group that never noticed the cut does too.

**Fix.** Both now also have every member send, and all must hear all. That showed how slow the repair is ([B93](B93-bridged-cut.md)). `KnownFailuresTest` runs `scenarios/known-failures/`.

`NetnsIT`, `HostsIT`, `FloodIT` and `NarrowPathIT` presume that no node is paused for over 500 ms. For a while they were skipped if they failed after the machine had held a thread up. A review found that this excused any failure, even one that Harrow's own busy threads had caused, so it was undone.
Ports are claimed below the kernel's own range (`Ports`), where they used to be found, closed and used later. `CommandsIT` no longer hangs if a site is renamed, `RevocationIT` bears a view in between, and `ReaddressingIT`, which the old view could satisfy, needs a message that all three hold.
The tests also run a short outside check, and random faults under heavy traffic (`LoadedHuntTest`).

Two more presumed that nothing else happens in their group. `MosquittoIT` counted a bridge's request to compare as a message, and so failed when it was run alone; it now sets those envelopes aside, and wants the rest exactly.
The test of `pub --view` in `CommandsIT` needs no change of view between two commands. It was moved to a lone node, which asks less, so it is back among three, and `ScriptsIT` keeps the copy.

**Still open.** Pauses of 1.5 s were made with SIGSTOP while the tests ran, once for each class:

- With every JVM stopped together, as when a machine freezes, the 67 tests of twelve classes passed through 66 freezes. `NetnsIT` failed, since the lab adds each freeze to the events that it counts. By reading, so would `HostsIT`.
- With one node stopped at a time, that node is put out, as it should be. That failed the burst in each of `CommandsIT` and `MosquittoIT`, `WalkThroughIT`, and two cases of `NarrowPathIT`; by reading, it would fail `FloodIT`. `RevocationIT`, `AnnounceIT` and `SocketIT` passed.

What those assert is that no view ends and nothing is missed without a fault. A test cannot tell a pause that the machine made from one that Harrow did, so to bear it would be to assert less. They are left as they are. The other ways out were weighed, and none was taken:

- To repeat or skip a run in which a hold was seen excuses the holds that Harrow causes too, as above.
- To give the tests' nodes more patience, or a higher priority, tests another node than the one that ships, and no priority helps against a hypervisor.
- To leave freezes out of the lab's count of events would pass runs whose deadlines a freeze had excused.

So only a node that rides out a longer hold can end this, which is [B72](B72-starved-and-frozen.md).

**Test.** With `FailureDetector.suspectAtUs` and `deadAtUs` returning `NEVER`, the two tests of bridged cuts now fail.
`HeldNodeTest` asserts what those classes do of a burst among three, and holds one node up. At 500 ms it passes, and at 1 s it is expected to fail; on that network the view in fact ends from about 600 ms. Its time is simulated, since a test of real processes would itself fail now and then.
No test shows the freeze of a whole machine: it would have to stop the JVM that runs the tests, or else assert only that the lab lists freezes, as it should.

**Found by** review.
