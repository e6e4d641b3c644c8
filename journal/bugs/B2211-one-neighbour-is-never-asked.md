# B2211: a neighbour that is always being asked keeps another from it

**Found by** the store's hunt with `--busy`, in seed 88.

**How it showed.** A visitor's watch never caught up under churn.

**Cause.** A pull waits while another fetches the same range. A visitor's fingerprints always differ, so its first neighbour's pull began anew with each view.

**Fix.** A pull waits for another only once.

**Test.** `BarrierTest.aNeighbourThatIsAlwaysBeingAskedLeavesAnotherItsTurn`.
