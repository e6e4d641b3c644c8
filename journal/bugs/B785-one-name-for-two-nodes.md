# B785: `netcheck` does not miss the second node of one name (no fix exists)

**Found by** the model that mended B244, as its price.

**How it showed.** A `--peer` name stands for two nodes, and one has never been met. A bare `netcheck` passes.

**Why no fix exists.** A silent address of that name may be a second node, or a second address of the node that answers. DNS gives the same answer for both, and neither sends anything. Calling it a fault was tried, and was B244.
The node that answers could list its own addresses, but it does not know those that a NAT forwards to it. Two `--peer` entries tell the cases apart.

**What it says.** `netcheck` used to leave that address out. It now probes it, and calls it `unknown`, which is true in both cases (`NetcheckTest.aNamesSilentAddressIsShownAsUnknown`).

**Test.** `StatusTest.aSecondNodeOfThatNameLooksAlikeAndIsStillListedAsGiven`. The test before it has the other case.

**A second reading** found no way either, so this is a limit. A list of the answering node's own addresses can show that a silent address is no second node, but never that it is one.
