# B448: the Python example could not find its node, and the manual named a method that was gone

- **Found by** the `library` tester, a model.
- **How it showed.** `hello.py` ended in a traceback beside an ordinary user's node. `Put.resending` did not compile.
- **Cause.** The example knew one of three places. `Put.again` had replaced `resending` in 586ae875, and the manual had not followed.
- **Fix.** The example asks `harrow status --socket-path`. The manual names `again`.
- **Test.** `CommandsIT.theExamplesRun` no longer names the socket. No test reads the manual.
