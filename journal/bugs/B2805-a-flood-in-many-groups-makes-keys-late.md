# B2805: a flood in many groups makes keys late

**Open.** The model tester of the core found it.

**How it shows.** Under the flood of [B2804](B2804-a-flood-in-many-groups-stalls-them.md), a crash took 8 to 12 s, and a return up to 23 s.

**Test.** `FloodInManyGroupsTest.aCrashHasItsKeysInTime` is expected to fail.
