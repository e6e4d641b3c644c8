# B2554: a large keyed backlog is told as out of reach, beside its author

**Open.** Found by a model tester of the fixes.

**How it shows.** While a device is off, an author sends 10,000 messages over 8,000 keys, half of them brief. The device returns and gets all that still stands. It is also told `out_of_reach`, and its `log` goes on saying so. With 6,000 there is only `expired`.

**Cause (read, not confirmed).** `Replaced.besides` gives only the highest 2,048 ranges, and `Replaced.onExpired` folds the lower ones together. So some numbers are named neither as replaced nor as expired.

**Test.** `KeyedBacklogTest.howeverLargeTheBacklog` is expected to fail. The test before it, with 2,000 messages, passes.
