# B2562: beside a damaged store, a member is told that it has caught up while it lacks values

**Open.** Found by a model tester of the fixes to the disk and revocations.

**How it shows.** A node stores six values while its neighbour is off, and one bit of one row is then turned over. The node knows that its store is damaged. The neighbour gets two values, and its watcher is told `caught_up` with no `watch_failed`, against P90. Three of the missing rows are sound, and moving the store away loses their only copy.

**Cause (read, not confirmed).** A failing neighbour's short or empty offer counts as all that it holds. Only `isHung` makes readers wait, or warns them.

**Test.** `IndexDamageTest.itsNeighbourGetsTheSoundValuesOrDoesNotCatchUp` is expected to fail.
