# B509: a restored authority revokes nothing

**How it showed.** `revoke` and `announce` succeeded, and a device that was issued after the backup read on.

**Cause.** The ledger was taken to be complete.

**Fix.** An authority now notices that its ledger is a copy, and [signs from beyond all earlier generations](../restored-authorities.md).

**Test.** `CaTest.anOldCopyRevokesAndOutranksWhatItNeverSaw`.

**Found by** the `access` tester, a model.
