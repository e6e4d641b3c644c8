# B198: a retained value is repeated after each older one that was left in a socket

**How it showed.** One client sent 260 retained values, and a second later another client of the same bridge published `once` on that topic, at QoS 0. A subscriber got `once` 104 times.

**Cause.** It is the cost of [B185](B185-dated-when-read.md)'s fix. The values that were still in the first socket are now known to be older. Subscribers must get each, and must not be left with it.

**Fix.** A topic's retained publications now leave in the order of their stamps, not of their reading, so `once` waits for the rest of that backlog. Two clients whose bytes came in the same millisecond no longer share a stamp.
It costs up to 5 MB for the stamps that are used. Since B185's second fix a backlog on other topics is read too, up to 8 MiB.

**Still open.** A value that lies unread behind more than that, all on other topics, is followed by the later one again. Subscribers must get the older one, and must not be left with it, so the later one would have to wait.
The bridge cannot know which topics are in a socket that it has no room to read. So it was tried to have every retained publication wait until all that had come before it was read.
Beside one client with 11,000 readings waiting, another's value on a topic of its own then took 36 s, where it takes 0.1 s, and a larger socket holds hours of them. That is worse than a repeat, and was taken out again.
To peek into such sockets for the topic would narrow that wait, at the price of scanning megabytes for each value. That was not tried.

**Test.** `ArrivalsTest.aLaterValueWaitsForTheRestOfItsTopicsBacklog` and `twoClientsWhoseBytesCameTogetherDoNotShareAStamp`. In the first case `once` now comes once. `aLaterValueAtQos0IsHeardOnceAllTheSame` and `andAtAStarvedBridge` show the rest, and are expected to fail.

**Found by.** A tester.
