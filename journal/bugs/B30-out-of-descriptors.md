# B30: running out of descriptors ended the node, and left the bridge dead but running

**How it showed.** About 4,000 idle connections to the metrics port, and then `harrow status`, ended the node. A bridge with 1,030
connections and a limit of 1,024 served nobody ever again, and did not exit.

**Cause.** Neither bounded its connections. The node let a failed `accept` end its loop. In the bridge, logging that failure opened a file,
and the error ended the event loop unnoticed.

**Fix.** The metrics port takes 32 connections, and the node pauses accepting after a failure. The bridge keeps 64 descriptors spare, sets
TCP keep-alive, and opens no file while it serves. It exits with 1 if its loop or port ends, if handling an event throws, or if a `--group`
is refused on its return. Whoever holds 32 connections open can keep scrapes out.

**Test.** The last four tests of `ScarcityIT`. In the first cases the node now answers `status`, and the bridge acknowledges and delivers
all ten publications, and takes a new client afterwards.

**Found by.** Review.
