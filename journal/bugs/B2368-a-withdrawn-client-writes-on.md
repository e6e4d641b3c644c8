# B2368: a withdrawn TAK client wrote on for seconds

**How it showed.** A phone that was behind with reading had its markers shared for 3 s after `withdraw`.

**Cause.** Closing TLS waits for what is queued, and the channel was read meanwhile.

**Fix.** The invitation is checked before each piece that a client sends, which costs one small read of a file. The connection is reset without a wait.

**Test.** `DoorwayTest`.

**Found by** the model tester of TAK and the archive.
