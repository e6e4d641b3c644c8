# B198: a retained value is repeated after each older one that was left in a socket

**How it showed.** One client sent 260 retained values, and a second later another client of the same bridge published `once` on that topic, at QoS 0. A subscriber got `once` 104 times.

**Cause.** It is the cost of [B185](B185-dated-when-read.md)'s fix. The values that were still in the first socket are now known to be older. Subscribers must get each, and must not be left with it.

**Fix.** None was tried. B185's fix stays, since without it the older value is retained. A publication would have to wait until the other sockets have been read up to its date.

**Test.** `ArrivalsTest.aLaterValueAtQos0IsHeardOnceAllTheSame`, expected to fail.

**Found by.** A tester.
