# B819: the last of a deputy's revocations took 17 s to reach the node

**Found by** the tester of the operator's tools, a model.

**How it showed.** `ca announce` of 250 files at a relay took 65 ms for each, and the last device read on meanwhile.

**Cause.** Each file waited for the answer to the one before, unless a single answer took a second.

**Fix.** After a second in all, the rest go at once, by up to 128 further connections. A second tester found that the node still made a save for each, so those that wait together now share one.

**Still open.** In the first tester's case, at a relay, the last device reads for 6.7 s, and 10 s on a busy machine. Where that time goes was not traced, and it has no test.

**Test.** `AnnounceIT.manyShortWaitsDoNotAddUp` and `StateDirectoryTest.thoseWhoWaitTogetherShareOneSave`.
