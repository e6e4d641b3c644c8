# B2807: an urgent send waits its turn among many flooded groups

**Open.** The model tester of the core found it.

**How it shows.** Under the flood of [B2804](B2804-a-flood-in-many-groups-stalls-them.md), an urgent send in a quiet group took 9 to 16 s.

**Cause.** It is numbered at once, but its group must then draw its turn on the link like any other.

**Tried.** A group whose next batch has an urgent message shared the turns that [B2805](B2805-a-flood-in-many-groups-makes-keys-late.md) would give to flushes. The test then passed four draws of four, where it had passed one. The lab's trials have not been played on that.

**Test.** `FloodInManyGroupsTest.anUrgentSendInAQuietOneDoesNotWaitItsTurn` is expected to fail.
