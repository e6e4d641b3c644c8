# B819: the last of a deputy's revocations took 17 s to reach the node

**Found by** the tester of the operator's tools, a model.

**How it showed.** `ca announce` of 250 files at a relay took 65 ms for each, and the last device read on meanwhile.

**Cause.** Each file waited for the answer to the one before, unless a single answer took a second.

**First fix.** After a second in all, the rest go at once, by up to 128 further connections. A second tester found that the node still made a save for each, so those that wait together now share one.

At a relay the last device still read for 6.7 s, and while the disk hung only 129 took hold.

**Fix.** `announce` first hands all over in one request, which the node takes, passes on and saves together. A node of an earlier version refuses that, and takes them singly.

**Test.** `AnnounceIT.noFileWaitsForAnothersSave`, `manyShortWaitsDoNotAddUp` and `StateDirectoryTest.thoseWhoWaitTogetherShareOneSave`.
