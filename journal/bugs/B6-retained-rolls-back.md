# B6: after a pause, an old retained value replaced a newer one at every bridge

**How it showed.** Ben's node was paused while a client at ana published `open` and, 8 s later, `shut`. After the merge both bridges
retained `open`.

**Cause.** A bridge dated a value by when it read it, and the youngest won. Ben read `open` 13 s late. A publication that ended `unknown`
and was sent again could undo its successor in the same way.

**Fix.** Two parts. The publishing bridge stamps each retained value, and a value carries the stamps of those that it replaced (`Lineage`);
ages decide only between values of which neither replaced the other. And the stamp is a reading of the publisher's clock, so `Clocks` dates
a value by its publication. The envelopes between bridges changed (`stamp`, `replaced`), and a bridge from before is compared by age alone
(`WireTest.theDigestOfABridgeFromBeforeStampsIsNoPublication`). A retained publication is about 40 bytes longer, and may hold about 950 bytes less. Between values of different sides, neither of
which replaced the other, a pause can still mislead: if it covers the first stamp of that bridge in the view. B80 is its mirror image.

**Test.** `ReconciliationTest`, five tests from `aValueThatWasReadLateDoesNotBeatTheOneThatReplacedIt` on. In the first case both bridges
now retain `shut`, whichever node or bridge is paused.

**Found by.** Review.
