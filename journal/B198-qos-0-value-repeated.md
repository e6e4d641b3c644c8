# B198: a retained value is repeated after each older one that was left in a socket

**How it showed.** One client sent 260 retained values, and a second later another client of the same bridge published `once` on that topic, at QoS 0. A subscriber got `once` 104 times.

**Cause.** It is the cost of [B185](B185-dated-when-read.md)'s fix. The values that were still in the first socket are now known to be older. Subscribers must get each, and must not be left with it.

**Fix.** A topic's retained publications now leave in the order of their stamps, not of their reading, so `once` waits for the rest of that backlog. Two clients whose bytes came in the same millisecond no longer share a stamp.
It costs up to 5 MB for the stamps that are used. Since B185's second fix a backlog on other topics is read too, up to 8 MiB.

**Still open.** A value that lies unread behind more than that, all on other topics, is followed by the later one again. Subscribers must get the older one, and must not be left with it, so the later one would have to wait.
The bridge cannot know which topics are in a socket that it has no room to read. So every retained publication would wait for every such client, which can be hours. That is worse than a repeat, and was not built.

**Test.** `ArrivalsTest.aLaterValueWaitsForTheRestOfItsTopicsBacklog` and `twoClientsWhoseBytesCameTogetherDoNotShareAStamp`. In the first case `once` now comes once. `aLaterValueAtQos0IsHeardOnceAllTheSame` shows the rest, and is expected to fail.

**Found by.** A tester.
