# B647: a line that the server had turned away ended unknown at its restart

- **Found by** a model, reading the journal.
- **How it showed.** The server answered "try again", as it does while it stops. Its next run said that the line may or may not have gone out.
- **Cause.** The phone noted its first try, and never took that back.
- **Fix.** Each tab notes its own tries, and takes back one that was turned away. A try that got no answer at all still ends unknown: see [the page](../web-page.md#sending-a-line-once).
- **Test.** `TypingIT.aLineThatTheServerTurnedAwayGoesAfterItsRestart`.
