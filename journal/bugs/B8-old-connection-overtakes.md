# B8: a client's old connection and its will overwrote what it had published since

**How it showed.** A gauge with readings queued lost its connection, came back, and published `online` and reading 6. The bridge retained
`offline` and reading 5.

**Cause.** Each connection had an outbox of its own, which drained beside its successor's. The will was queued last, and only once the
socket had closed.

**Fix.** The outbox belongs to the client id until it is empty, and the will is queued at the moment of a takeover. A new connection's first
PUBACK waits for the old one's backlog.

**Test.** `WireTest.aClientsOldConnectionAndItsWillGoBeforeItsNewOne`, and the test after it. In the first case subscribers now hear `1 2 3
4 5 offline online 6`, five times of five.

**Found by.** Review.
