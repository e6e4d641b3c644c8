# B476: an earlier credential stood in for a device

**Found by** the `access` tester, a model.

**How it showed.** After a name was issued again, `pub` said "reached all" while only the earlier device was on.

**Cause.** The register compared names with the view.

**Fix.** It compares credentials (G6). The name is then both a member and missing.

**Test.** `OutlastingTest.anEarlierCredentialDoesNotStandInForTheDevice`.
