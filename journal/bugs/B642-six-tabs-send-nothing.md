# B642: with six tabs open, the page was green and sent nothing

- **Found by** the tester of clients and connectors, a model.
- **How it showed.** An urgent line was still "Sending" after 75 s.
- **Cause.** Each tab's feed held one of the browser's six connections.
- **Fix.** Web locks give two connections to feeds and three to files. Further tabs ask for news twice a second. None waits for another, which may be frozen.
- **Test.** `TypingIT.theSixthTabSendsAndHears`.
