# B1118: a piped `watch` gave no values

**Found by** a tester of the clients, a model.

**How it showed.** The node hung up after `snapshot_begin`.

**Cause.** A connection whose input has ended waits for what it is owed, and a watch was not counted.

**Fix.** It is, until `caught_up` or `watch_failed`.

**Test.** `ClosingClientTest.soIsAWatch`.
