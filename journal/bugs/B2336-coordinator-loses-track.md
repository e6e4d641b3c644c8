# B2336: a coordinator lost track of instructions

**Found by** the model tester of the operator's tools.

**How it showed.** It kept its old list after `reload`, and so did not wait for a device that had moved. `assign` hid all beyond 2 MiB of one author's instructions, and exited with 0. With 1,100 sites out of touch, its waiting used up the node's 1,024 groups.

**Cause.** The list was read once. The board's bound dropped posts in silence. The sites that it stayed at had no bound.

**Fix.** The list is read at `reload`, and whenever a command visits a site. A node's own posts have no bound, another's has 8 MiB, and overflow is a failure that names the author. The node stays at 256 sites, and the others take turns.

**Cost.** A command visits 320 sites at once, where it was 512. Beyond 256 that are away, one that returns may wait minutes for its turn.

**Test.** `ObedienceTest.aRunningCoordinatorStaysAtTheSiteToWhichADeviceHasMoved` and the next; `TallyTest.noInstructionIsLeftOutInSilenceHoweverMany`.
