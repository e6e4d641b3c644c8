# B910: a line behind a frozen node passed as fresh

**Found by** the tester of clients and connectors, a model.

**How it showed.** It went out 70 s after it was typed, with no word of that.

**Cause.** Its label was written before it lay in the socket.

**Fix.** The server writes the label once the node has just answered. That costs a round trip on the socket for each line. A node that freezes within that millisecond can still send a stale label.

**Test.** `HandoverTest`.
