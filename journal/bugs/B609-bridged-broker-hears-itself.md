# B609: a bridged Mosquitto heard itself after a crash

**Found by** the `mqtt` tester, a model.

**How it showed.** 7 to 9 of its 20 readings came back.

**Cause.** The mark of a session's own publications was drawn anew in each run.

**Fix.** It is saved with the session.

**Test.** `AutosaveTest.aClientThatShunsItsOwnMessagesHearsNoneAfterARestart`.
