# B2472: two slow disks that are neighbours were not both gone around

**Found by** the model that mended [B2470](B2470-slow-disk-holds-up-the-exchange.md).

**How it showed.** The exchange between the members on either side still waited for a slow disk's syncs.

**Cause.** An offer said only whether its sender stood aside. A slow node that stayed looked sound, so each rule that went by the neighbours' offers fed back on itself, and slow disks took turns for ever. The rule that ended that kept both in the exchange.

**Fix.** An offer says whether the disk is slow, apart from that. A slow node stands aside if some neighbour's disk is not, which no node's choice changes. One in the middle of a slow stretch gets such a neighbour by a detour, and then stands aside too.

**Test.** `ExchangeTest.andAroundSeveralThatAreNeighbours`.
