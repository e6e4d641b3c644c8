# B2432: after a restart, a replaced message is called expired

**Found by** the model tester of the clients and connectors.

**Cause.** A saved session has only ids, and each that the log lacked was taken for expired.

**Fix.** The bridge cannot know which of the two befell an earlier run's id, so it claims neither. The session has the gap `rejoin` and Session Present 0 from the restart itself. So one that did expire meanwhile is now told only as `rejoin`.

**Test.** `FullSessionTest.oneThatIsGoneAfterARestartMayHaveBeenReplacedAndIsNotCalledExpired`.
