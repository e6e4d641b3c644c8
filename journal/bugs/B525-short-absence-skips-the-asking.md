# B525: a node that was alone for under 5 s does not ask for revocations

**Found by** a tester of the fixes, a model.

**How it showed.** A device that had been revoked about 4 s earlier read a kept message and four or five live ones.

**Cause.** `Quarantine` trusted the members of the view before for 5 s.

**Fix.** [The wait has moved to the roll call](../asking-before-trusting.md), where it needs no exception. That page has the cost.
The tester's case still leaked after that, since a device that had been cleared stayed so for 10 s. It now stays so only while its link stays in touch.

**Test.** `AskBeforeTrustTest.soDoesOneThatWasAloneOnlyForAMoment` and `evenIfItHadOnlyJustAskedAboutHim`.
