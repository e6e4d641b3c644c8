# B508: ending a deputy overwrites a wider revocation

**How it showed.** After `revoke ben`, `revoke --deputy north` replaced `ben.revocation` with one that spared the stolen device.

**Cause.** The deputy's statements ignored the ledger, and the file was replaced unread.

**Fix.** They now void all that the ledger has as revoked. And a file that holds a wider statement is kept. Files are written under the authority's lock.

**Test.** `CaTest.endingADeputyNarrowsNoRevocation`.

**Found by** the `operator` tester, a model.
