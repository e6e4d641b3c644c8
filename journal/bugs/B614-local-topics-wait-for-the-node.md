# B614: local topics did not work until the bridge had first reached its node

**Found by** the tester of clients and connectors, a model.

**How it showed.** The bridge started without its node, and its port stayed closed.

**Cause.** The bridge dialled before it listened.

**Fix.** With `--local` it listens first. Without it the port still opens only once the node is there, since a client that cannot connect tries again, and one that is refused a publication may drop it.

**Test.** `BridgeServiceIT.localTopicsNeedNoNodeAndAKeptMessageOutlastsTheBridgeWithoutState`.
