# B852: an honest member was kept out for roll calls that others had broken off

**Found by** the trial `hunt-18358`, at draw 0.

**How it showed.** After a heal among overlapping cuts at 600 ms, one member of 47 was left out of two views, although it hung from a neighbour all along.

**Cause.** Its parent had it on probation (V19). Rival roots had called within a fraction of a second of each other, and each call that was replaced before the member answered counted as its failure.

**Fix.** An attempt that ends while a child is still awaited is not counted against it. One that declines, goes or stays silent to the end still is.

**Test.** The trial.
