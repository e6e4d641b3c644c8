# B2603: the bridge took a node that stood still for a hung disk

**Found by** a model tester of the bridge's fixes.

**How it showed.** A node with a sound disk was paused for 8 s. A gateway published 100 retained readings at QoS 0 meanwhile, and then a plain line. 42 of the readings were dropped for good.

**Cause.** B2521's fix took 5 s without `stored` for a hung disk, by the bridge's own clock. A will's wait of 30 s for its client's publications had the same mistake.

**Fix.** Only the node says that its disk hangs. Those times now only make the lane ask (`DiskPulse`).

**Cost.** A status request each second, while a plain publication or a will waits behind ones that need the disk.

**Test.** `WindowTest.aNodeThatStandsStillIsNotTakenForAHungDisk` and `RefusalOrderTest.andForANodeThatStandsStill`.
