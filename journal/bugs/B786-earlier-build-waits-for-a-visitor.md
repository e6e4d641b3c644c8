# B786: a node of an earlier build waits for a visitor's receipt

**Closed since.** Version 8 of the wire talks to no earlier build, so none is given such a list. Its test has gone. The rest was written while it was open.

**Found by** a tester of the fixes, a model.

**How it showed.** In a mixed fleet, `receipts` at an old node listed a visitor as waiting until the message expired. Upgraded nodes did not.

**Cause.** Since B418 a list of recipients has the view's visitors, with a mark that earlier builds do not know.

**Why it is open.** An earlier build encodes a list afresh to check its hash, so no entry can be hidden from it. Visitors could go in an addendum (H11), but builds of format 3 without that would then bring B418 back, which loses messages. This error names one too many, and ends with that node's upgrade.

**Test.** `VisitorsTest.anEarlierBuildWaitsForNoVisitor`, which is expected to fail.
