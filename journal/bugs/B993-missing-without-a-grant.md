# B993: a device that outlasts its deputy with fewer grants is missing for ever

**Found by** a tester of the operator's tools, a model.

**How it showed.** Ben was issued again for `med` alone, and his deputy was ended. In `ops` he stayed missing and owed, and could not leave.

**Cause.** Since B781 a join outlasts such a revocation, and a leave needs the grant.

**Fix.** Any node that holds the later credential writes a *lapse*, which spreads like a leave (G16). It ranks only above joins of the revoked credential, so it can undo no valid one.
A leave signed without the grant was rejected: earlier builds would take it for a forgery, and an emptied disk would not know to sign it.

**Test.** `SeniorityTest.andOnlyInTheGroupsThatItIsStillGranted`.
