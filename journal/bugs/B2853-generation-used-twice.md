# B2853: a restored authority stranded a device in a group that it took away

**Found by** a model tester of the operator's tools.

**How it showed.** The authority was restored, and the roster then gave a device other groups, under the generation that it had already. It could not leave the lost group, and a kept message that only it held never came.

**Cause.** [Lost grants](../lost-grants.md) counted only a credential of a lower generation as an earlier one.

**Fix.** Any other credential of the same key counts, unless its generation is higher (`Credential.mayReplace`). A run proves its entry in a view by one of the same generation, as it already did by a later one.
To have `install` refuse would have missed files that are copied by hand.

**Test.** `NarrowedGrantTest.aRestoredAuthorityStrandsNothingByUsingAGenerationTwice`.
