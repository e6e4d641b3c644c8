# B811: one high `--generation` made later restores revoke too little

**Found by** the tester of the operator's tools, a model.

**How it showed.** After one name was revoked up to 99,999,999, and the authority was moved, a restored backup missed another name's stolen replacement.

**Cause.** A copy's floor came from the highest generation of any name. It was then ahead of the clock for years, and a second copy was not noticed.

**Fix.** [The clock](../restored-authorities.md) no longer depends on the ledger, and every copy is noticed. There is no further cost.

**Test.** `CaTest.copiesThatTakeTurnsEachRevokeWhatTheOtherHasIssued` and `LedgerOriginTest.aCopyLeapsEvenIfItsFloorIsAheadOfTheClock`.
