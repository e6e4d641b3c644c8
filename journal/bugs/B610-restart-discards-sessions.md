# B610: a restart of the bridge discarded stored sessions

**Found by** the tester of clients and connectors, a model.

**How it showed.** 1 MB of kept orders came while a bridge with 200 sessions was down. After its start, 70 sessions were discarded.

**Cause.** A shared payload counted against the 128 MiB once for each session.

**Fix.** It counts once, and sessions that are read from their files share it again.

**Test.** `MissedTest.aMessageThatManySessionsHoldCountsOnce`.
