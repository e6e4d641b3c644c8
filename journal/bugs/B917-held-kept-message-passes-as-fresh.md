# B917: a kept message that had waited passed as fresh

**Found by** the testers of the record and of the clients, both models.

**How it showed.** A message of 5 s waited 11 s behind a backlog, and came with 5 s left. An MQTT command of 10 s lay 20 s at a frozen node, and came with 9 s.

**Cause.** Each node counted the life of a live copy from its arrival, and the author from its saving.

**Fix.** The live copy is dated, and every node counts from that date. A send that is too old already is refused. A date costs a few bytes on the wire.

**Test.** `ConsumersTest.aMessagesLifeCountsFromItsDateAtEveryNode` and the two after it.
