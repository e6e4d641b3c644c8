# B662. `sub` did not show a late message that came after its signal

- **Found by** the test suite.
- **How it showed.** The test below failed on every run.
- **Cause.** The fix of B440 made `sub` skip the disk's messages once it was stopping, since they would come again. An older node takes them for had, and does not tell them again.
- **Fix.** It shows all that comes until it has left, as `chat` does. With a backlog and a slow reader, it may now take its whole 2 s to end.
- **Test.** `SignalsIT.whatTheNodeHasToldIsShownBeforeTheEnd`, unchanged.
