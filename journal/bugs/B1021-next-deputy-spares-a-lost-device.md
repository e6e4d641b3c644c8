# B1021: appointing the next deputy first kept a lost device owed

**Found by** the `operator` tester, a model.

**How it showed.** A second deputy was appointed for the same names, and the first was then ended. Its devices stayed missing, and a later one of the same name read all that was kept for them.

**Cause.** An appointment moves a name on in the ledger, and the end took that for a new issue.

**Fix.** The end spares a name only if the authority itself has issued it since.

**Second fix.** The authority cannot know what the second deputy has issued, so such a device counted as lost. Now the operator says which devices are kept, and the end lists their keys. See [One key for a name](../one-key-for-a-name.md).

**Test.** `ReissueTest.whatItSignedStandsIfTheNextDeputyHasIssuedItAgain`, and `CaTest.aDeputyEndsOnlyOnceEachOfItsNamesIsKeptOrLost`.
