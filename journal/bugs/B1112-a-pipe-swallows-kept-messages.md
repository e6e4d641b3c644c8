# B111: a stopped pipeline lost the kept messages in its pipe

**Found by** a tester of the clients, a model.

**How it showed.** `harrow sub ops | while read …` was stopped after 10 of 100 orders. No later run showed the other 90.

**Cause.** A write to a pipe was taken for the consumer's word, and a pipe takes 64 KiB.

**Fix.** `sub` acknowledges a line once the pipe shows that it was read. For one second in all it gives one line at a time, so that `head` takes no more than it prints. At its end it waits 10 s for the reader, or 1 s at a signal. One that is still there has the rest as it would a file, since it may be waiting for `sub` to end.

**What failed.** A second tester broke the first version. Giving every line its turn starved a reader that polls. Acknowledging nothing unread at a signal repeated all that a slow reader then handled.

**Test.** `PipesIT.whatAReaderHasLeftInThePipeComesAgain`.
