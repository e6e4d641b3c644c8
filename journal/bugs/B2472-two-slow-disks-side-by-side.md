# B2472: two slow disks that are neighbours are not both gone around

**Open.** **Found by** the model that mended [B2470](B2470-slow-disk-holds-up-the-exchange.md), which describes the rule that was tried for it and failed.

**How it shows.** The exchange between the members on either side still waits for a slow disk's syncs.

**Test.** `ExchangeTest.andAroundTwoThatAreNeighbours`, which is expected to fail.
