# B1020: a revoked device learned who belongs, while it was asked about

**Found by** the `access` tester, a model.

**How it showed.** A node that had missed the revocation gave the device its register, with the names and addresses of later joiners, in the second before it heard.

**Cause.** R7 held only calls and answers. The register is compared with every neighbour in the tree.

**Fix.** `register.Neighbour` sends nothing until `Quarantine` admits its link. It still takes what comes, so no frame is held, and none can overtake another.
The comparison now runs beside the roll call and not before it, so a first view's list is more often completed by a later `missing`.

The device still meets members, as any enrolled one can through the directory. Holding the tree's own frames too [cost heals 14 s](../asking-before-trusting.md).

**Test.** `AskBeforeTrustTest.heIsNotToldWhoBelongsMeanwhile`.
