# B511: ending a deputy advises revoking the device that was kept

**How it showed.** `revoke --deputy --socket` failed, and called the only authority an old copy.

**Cause.** The command assumed that its statements cover the ledger. A deputy's spare what was issued since.

**Fix.** What the node has seen is compared with the ledger itself.

**Test.** `AnnounceIT.endingADeputyBlamesNobodyForTheDeviceThatWasIssuedAgainToOutlastIt`.

**Found by** the `operator` tester, a model.
