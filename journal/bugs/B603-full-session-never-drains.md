# B603: a full session never drained

**Found by** the `mqtt` tester, a model.

**How it showed.** At a round trip of 300 ms, a returning client was dropped 35 times in a minute, and got no new reading.

**Cause.** The next message overflowed the session, which closed the connection before the first PUBACK could arrive.

**Fix.** A client that comes back far behind is told of a new overflow only once it has taken half of the bound.

**Test.** `MissedTest.aFullSessionDrainsBeforeItIsToldThatItOverflowedAgain`.
