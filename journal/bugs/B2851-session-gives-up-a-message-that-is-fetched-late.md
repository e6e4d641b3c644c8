# B2851: a stored session lost kept messages that its node fetched after a restart

**Found by** a model tester of clients.

**How it showed.** Twenty kept orders came live while the node's disk was full. The node and its bridge were restarted during a cut of 15 s. The node then fetched all twenty, and the session got one. With a restored disk it got none.

**Cause.** Without `--state` a session saves only ids. One that the log lacked was given up after 5 s, unless the disk was known to have failed. When it came, the bridge dropped it as passed on already.

**Fix.** A session is owed an id until it has had it, and nothing but the bound on their number ends an earlier run's. A message that reaches the disk is shown to every session that lacks it, which reads it again before later ones.

**A wrong guess.** That mended only the restored disk. Beside a full disk the library had told the live copies, and named them in the cursor, so the next run was never told of them. The bridge now follows from the node's part of the cursor, since it keeps its own list of what it has passed on.

**Cost.** The id of a message that was replaced or expired while the bridge was down stays in the session's file, until 100,000 are lacking.

**Test.** `AutosaveTest.andSoIsOneThatTheNodeFetchesLongAfterARestart`, and the one after it.
