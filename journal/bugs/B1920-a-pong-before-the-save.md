# B1920: a TAK pong came before the save

**How it showed.** With the node dead, a feed sent a marker and a ping, as the manual says, and had its pong at once. The server was then stopped, and only its own log said that the marker was lost.
A notice that something "will be tried again" was likewise never taken back, and of more than 64 notices at once the oldest vanished.

**Cause.** A pong said only that the events had been read, yet it is the only acknowledgement that TAK has.

**Fix.** A pong waits until each earlier event of its connection is saved, or its sender has had a notice, which takes at most 11 s. A server that stops tells each sender what to send again. Notices that are left out are counted.

A spool on the server's disk was rejected without being built. It would hold the map unencrypted beside the sealed store, and a late replay would undo newer changes from other sites.

**Test.** `SharedMapTest`.

**Found by** a tester who had only the manual, a model.
