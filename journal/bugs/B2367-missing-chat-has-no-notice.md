# B2367: missing TAK chat brought no notice

**How it showed.** A gap that the node knew before the server started was swallowed, and a full disk was only logged.

**Cause.** A reader from the start is told a gap for all chat that has ever expired, so the server ignored the gaps of its first reading.

**Fix.** The server saves its cursor and its recent notices, and reads gaps from that cursor. A failed disk is announced, and a client is told if the server has forgotten chat that it had yet to read. It costs a synced file, once a second at most while chat comes. The first start of this release may tell gaps of chat that has simply expired.

**Test.** `ChatTest`.

**Found by** the model tester of TAK and the archive.
