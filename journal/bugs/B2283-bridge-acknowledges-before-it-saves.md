# B2283: a stored session loses kept messages while the bridge skips a long log

**Found by** the model tester of the commands and the bridge.

**Symptom.** The node held 150,000 kept messages when the bridge got its first stored session. A kill seconds later lost 63 to 339 of that session's messages, and SIGTERM 7 to 10.

**Cause.** The bridge acknowledged each message as it arrived, and relied on a saved cursor to fetch it again. It has no cursor until its follower has skipped the whole log.

**Fix.** While there is a stored session, a message is acknowledged only after a save that began later (`Acknowledgements`). What the node says was never acknowledged is passed on, even if a saved cursor lies beyond it, since the follower may have skipped it. The cost is that after a kill the last second or two may come twice, also to clients without a stored session.

**Test.** `AutosaveTest.aKeptMessageIsAcknowledgedOnlyOnceItsSessionsAreSaved` and `whatWasNeverAcknowledgedIsPassedOnThoughTheSavedCursorIsBeyondIt`. The second replaces a test that such a message is dropped.
