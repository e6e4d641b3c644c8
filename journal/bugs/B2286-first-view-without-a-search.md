# B2286: a new node makes its first view alone without a search

**Found by** the model tester of the commands and the bridge.

**Symptom.** With an empty state and no `--peer`, a node's first view came after 1 ms. Up to 300 of 300 queued MQTT readings were confirmed in it, and never reached a member on the same network.

**Cause.** A joiner looked for its group only if the node knew an address. It did not count the knock that it had just broadcast, nor a peer's name that had yet to resolve.

**Fix.** A name counts, and so does `Effects.mayBeFound` for the node's first 5 s: it hears broadcasts, or `has-met` shows that others may still be dialling it. So the first node on a local network has its first view after 2.5 s, and no longer at once. A new node that listens on one address and has no peer still does not wait.

The simulated machines wait only where their network carries broadcasts. With the wait on all of them, four tests drew other luck and failed. All four fail without the change too, and were not traced: `NarrowUplinkTest.aShapersLargeBucketDoesNotPassForAWideUplink` in draw 22, `SlowWifiTest.aLocalNetworkIsFoundIfItIsWiderThanTheUplink[2]` in 25, `PowerCutTest.theyAlsoMeetWhenTheirRoutersReturnLater` in 4 and `twoThatWereNeverNeighboursMeet[2]` in 34.

**Test.** `NewRouterTest.aNewNodeLooksForTheOthersBeforeItsFirstView`.
