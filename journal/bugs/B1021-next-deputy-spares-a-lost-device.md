# B1021: appointing the next deputy first kept a lost device owed

**Found by** the `operator` tester, a model.

**How it showed.** A second deputy was appointed for the same names, and the first was then ended. Its devices stayed missing, and a later one of the same name read all that was kept for them.

**Cause.** An appointment moves a name on in the ledger, and the end took that for a new issue.

**Fix.** The end spares a name only if the authority itself has issued it since.

**Still open.** The authority cannot know what the second deputy has issued, so such a device counts as lost too, and what it had saved is void. The `access` tester showed that, and the command now warns. Letting any later credential of the same key restore it would also bring back what a thief wrote on a device that was then recovered.

**Test.** `DeputyTest.itsEndIsALossUnlessTheAuthorityHasIssuedTheNameAgain`. `ReissueTest.whatItSignedStandsIfTheNextDeputyHasIssuedItAgain` is expected to fail.
