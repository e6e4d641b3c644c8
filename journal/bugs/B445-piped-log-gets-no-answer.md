# B445: `log`, `receipts` and `download` piped into socat got no answer

- **Found by** a tester of the clients, a model.
- **How it showed.** The node closed 15 of 15 such connections unanswered, which looks like an empty log.
- **Cause.** A connection whose input has ended waited for outcomes, and not for reads of the disk.
- **Fix.** It waits for those too, for as long as the client reads on.
- **Test.** `ClosingClientTest.aLogIsAnsweredAfterTheInputHasEnded`.
