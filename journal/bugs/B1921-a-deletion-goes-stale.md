# B1921: a TAK deletion was given up while its node was away

**How it showed.** A client deleted a marker while the node was down for longer than the deletion's own stale time, which is often 20 s. Its sender was told, but no longer had the marker to delete, and every other map kept it.

**Fix.** A deletion is tried until it is saved, since its stale time says nothing of its marker's.

**Test.** `SharedMapTest.aDeletionOutwaitsItsOwnStaleTime`.

**Found by** a tester who had only the manual, a model.
