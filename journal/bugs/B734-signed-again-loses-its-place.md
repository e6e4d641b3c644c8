# B734: a message that is signed again loses its place and its receipts (open)

**How it showed.** With an emptied store and a slow clock, a device that was cut off sent a keyed message and then another. After the heal they were told in the reverse order (P72), and the id that the sender had been given had no receipts (P78).

**Cause.** An old tombstone outdates the keyed message, so it is signed again (B429), with a new id and a later place. What followed it keeps its own.

**Why it is open.** No fix has been tried.

**Test.** `OpenStoreBugsTest.aMessageThatIsSignedAgainKeepsItsPlace` and `aMessageThatIsSignedAgainKeepsItsReceipts`, which are expected to fail.

**Found by** a tester of the fixes, a model.
