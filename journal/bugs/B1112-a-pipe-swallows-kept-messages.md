# B1112: a stopped pipeline lost the kept messages in its pipe

**Found by** a tester of the clients, a model.

**How it showed.** `harrow sub ops | while read …` was stopped after 10 of 100 orders. No later run showed the other 90.

**Cause.** A write to a pipe was taken for the consumer's word, and a pipe takes 64 KiB.

**Fix.** `sub` acknowledges a line once the pipe shows that it was read. For one second in all it gives one line at a time, so that `head` takes no more than it prints. At its end it waits until the reader has read nothing for 10 s, or at a signal for 5 s, and 1 s if it has read nothing. One that is still there has the rest as it would a file, since it may be waiting for `sub` to end.

**What failed.** A second tester broke the first version. Giving every line its turn starved a reader that polls. Acknowledging nothing unread at a signal repeated all that a slow reader then handled. Waiting only 1 s then lost the pipe of a worker that stopped politely. A fixed 10 s lost the pipe of a slow worker that was still reading (`PipesIT.andWhatASlowOneLeavesHoweverLongItWorked`).

**Still lost then.** A reader that outlasted the wait was given the rest as it would be a file, and a polite stop during one job of 8 s lost 17 of 20 orders. A reader that buffers lost what it had read ahead. [Endings](../endings.md) has the design that replaced this.

**Test.** `PipesIT`.
