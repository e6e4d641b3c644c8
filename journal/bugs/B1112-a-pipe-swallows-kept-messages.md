# B111: a stopped pipeline lost the kept messages in its pipe

**Found by** a tester of the clients, a model.

**How it showed.** `harrow sub ops | while read …` was stopped after 10 of 100 orders. No later run showed the other 90.

**Cause.** A write to a pipe was taken for the consumer's word, and a pipe takes 64 KiB.

**Fix.** `sub` acknowledges a line once the pipe shows that it was read. A reader that takes a line within a second is given one at a time, so that it cannot buffer more. Waiting longer would hang programs that read only after `sub` has ended; one that has never read, and is still there at the end, has the output as it would a file. It costs a turn of both programs for each kept message.

**Test.** `PipesIT.whatAReaderHasLeftInThePipeComesAgain`.
