# B416: a revoked device erased values at nodes that knew

**How it showed.** It overwrote five keys at a member that had not heard. After the heal no node had a value for them.

**Cause.** That member signed clearings with the false values' times, which beat the honest ones.

**Fix.** Such a clearing names the revoked device, and each author notes since when it has known of a revocation. If it put the value after that, it signs it again just after the clearing, with its first time. The author of a later value does the same in turn. Until that author meets the others the key is empty there. What was overwritten before its author knew is still cleared.

**Test.** `RevokedAuthorTest.whatItWritesAfterTheRevocationCostsANodeThatKnewNoValue`.

**Found by.** The `access` tester, a model.
