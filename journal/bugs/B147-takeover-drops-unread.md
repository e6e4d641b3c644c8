# B147: a client that connected again lost what its old connection had written

**How it showed.** `mosquitto_pub -i gauge -l` wrote 5,000 lines and exited 0, and was run again. A subscriber got 297 lines, and the will.

**Cause.** A full outbox stops the socket being read. A takeover closed that socket at once, with the rest and the DISCONNECT still in it.

**Fix.** An old session that was behind is read to its end, or until it has been read freely for a second, or for 16 MiB. Nothing more is
written to it. The new one is not read meanwhile. The cost: the new connection waits for that backlog, and an old client that is still there
sees its connection end with no DISCONNECT. A bridge that is stopped still drops what it has not read.

At first only a session whose outbox had filled counted as behind. Sixty messages of 50 kB fill none, and a third of them were still lost. Now an old
session is also read for a second after its last QoS 0 publication, which a takeover may have to wait for. If its client is still there, it then gets its DISCONNECT.

**Test.** `WireTest.whatAnOldConnectionHadWrittenGoesFirstThoughItWasNotYetRead`, and the two tests after it.
In the first case all 5,000 now arrive, and no will. So do all 180 large ones, six times of six.

**Found by.** A tester.
