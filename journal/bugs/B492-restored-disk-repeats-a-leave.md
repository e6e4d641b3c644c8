# B492: a disk that is put back repeats its leave

**Found by** the model that made the fix, by reading.

**How it showed.** A device leaves, and its disk is copied before any member has noted that. It joins again. The copy is put back, and the device no longer belongs until its next join.

**Cause.** Since B474 such a leave outbids any join. A join does not say which leave it followed, so the node cannot tell this from an emptied disk.

**Fix.** A leave's serial number now has a random tag in its low bits, and later joins keep it (G8). So a join shows which leave it followed. A field for that was not possible, since earlier builds refuse a longer registration.
One tag in 1,024 matches by chance, and that leave is then not repeated. A second leave and join before the restore still hide the first. *Cost:* two bytes more in each listing of a device that has ever left.

**Test.** `OutlastingTest.aDiskThatIsPutBackDoesNotRepeatItsLeave`.
