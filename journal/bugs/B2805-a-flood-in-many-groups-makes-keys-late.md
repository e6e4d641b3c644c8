# B2805: a flood in many groups makes keys late

**Open.** The model tester of the core found it.

**How it shows.** Under the flood of [B2804](B2804-a-flood-in-many-groups-stalls-them.md), a crash took 8 to 12 s, and a return up to 23 s.

**Cause.** All views are decided within a second, with a dozen entries left to flush in all. But a group must draw its turn on the uplink against all those that have their keys and are flooding again.

| a crash among 100 groups, simulated, four draws | s |
| --- | --- |
| as it is | 5.7, 1.4, 1.3, 6.4 |
| `Groups.putFirst` gives every other turn to a waiting group that is flushing | 1.8, 1.4, 1.3, 3.1 |
| or a flush may exceed the uplink's budget by a batch, which adds load to thin uplinks | 1.6, 1.4, 1.3, 2.1 |

With the second row, the tester's crash took 2.9 s on real nodes, and the return 7.1 s. It is the fix to make, but the lab's trials have not been played on it.

**A wrong guess** was that each group's least window added up to too much. Numbering less ahead of the link changed nothing.

**Test.** `FloodInManyGroupsTest.aCrashHasItsKeysInTime` is expected to fail.
