# B2330: a node stayed out of a group that its settings name

**Found by** the model tester of the operator's tools.

**How it showed.** A client's join ended a leave. When the client went, so did the node, with no trouble shown.

**Cause.** A leave ended the node's standing in the group, and only a start or a reload renewed it.

**Fix.** A join that makes the device belong renews it too (`NamedSeats`). A start first lets an instruction lapse that has been undone, and only then chooses its groups.

**Test.** `ObedienceTest.aNamedGroupIsStayedInAgainOnceAClientHasEndedTheLeave`.
