# B492: a disk that is put back repeats its leave

**Found by** the model that made the fix, by reading.

**How it showed.** A device leaves, and its disk is copied before any member has noted that. It joins again. The copy is put back, and the device no longer belongs until its next join.

**Cause.** Since B474 such a leave outbids any join. A join does not say which leave it followed, so the node cannot tell this from an emptied disk.

**Fix.** None yet. Registrations would have to name their predecessors. B474 stays, since it needs no restore within that window.

**Test.** `OutlastingTest.aDiskThatIsPutBackDoesNotRepeatItsLeave`, expected to fail.
