# B132: over 8 MiB of retained values, a heal brings a replaced one back

**How it showed.** In a simulated group, one side replaced a value and then retained 9 MB on other topics. After the heal it served the
replaced value, which the other side still held.

**Cause.** A bridge that drops its oldest value for room also forgets what that one had replaced.

**Fix.** It drops by date, and remembers one number for each group: the date of the youngest value that it has dropped. It takes no older value
in a comparison, and its digest tells the other bridges, which drop theirs. So a value is missing rather than wrong, and the log says so. Keeping
each lineage would only have moved the bound. The group that holds the most is the one that loses, so a small one is spared. The cost: one more
field in a digest, and a bridge with room to spare loses old values that another had no room for.

At first a digest told only of what that bridge had dropped itself, so the value still came back once all of a side's bridges had been restarted, one
at a time. Now a date that was heard of is passed on too. It is passed on a second early, or the bridges' rough ages would push it forward at each
comparison. So each generation of bridges knows it a second less exactly.

**Test.** `ReconciliationTest.aValueThatWasDroppedForRoomDoesNotLetTheOneBeforeItBack`, and the three tests after it.
The promise check's case of 9 MB now breaks no promise. With restarts before the heal, no bridge serves the replaced value.

**Found by.** Review.
