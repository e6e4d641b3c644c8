# B903: a will that the bridge published was kept

**Found by** the tester of clients and connectors, a model.

**How it showed.** With `--keep`, "offline" came after "online" at a heal.

**Cause.** A will that the bridge publishes itself took the way of any publication.

**Fix.** `Outgoing` knows a will, and keeps none.

**Test.** `KeptTest.aWillThatTheBridgeItselfPublishesIsNotKept`.
