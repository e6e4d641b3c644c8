# B614: local topics do not work until the bridge has first reached its node (open)

**Found by** the tester of clients and connectors, a model.

**How it shows.** The bridge starts without its node, and its port stays closed, although `--local` topics "work while the node is away".

**Cause.** The library can reconnect, but cannot begin unconnected, and the bridge dials before it listens. No fix has been tried.

**Test.** `BridgeTest.localTopicsNeedNoNodeAtTheStart`, expected to fail.
