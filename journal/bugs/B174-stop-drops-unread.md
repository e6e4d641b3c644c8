# B174: a stopped bridge lost the QoS 0 publications that it had not yet read

**How it showed.** A sensor wrote 8,000 readings and hung up. Its bridge got SIGTERM, and only 1,555 reached the group.

**Cause.** A socket is not read while 128 of its publications wait, and a stop closed every socket at once.

**Fix.** A stopping bridge goes on reading a client that has published at QoS 0 until it has caught up, and then gives the usual 5 s. After 10 s it drops the client all the same, and logs that: one that never stops writing must not keep it for ever.
It costs time: such a client's will, and the end of the bridge, come up to 10 s later, and up to 1 s later if it has only just published.

**Test.** `WireTest.aStoppingBridgeFirstReadsWhatAClientHasLeftInItsSocket`, and the test after it. In the first case all 8,000 now arrive, and the stop takes 8 s.

**Found by.** Review.
