# B523: after most heals, the list of the missing stayed incomplete

**Found by** `WalkThroughIT`.

**How it showed.** After a cut of six seconds, `pub` said "others may be missing" in 17 of 24 heals, and `missing_complete` stayed false.

**Cause.** [R7](../asking-before-trusting.md) held a device's attachment back, but not the description of its register that followed. That was dropped, since it came from no neighbour, and is sent only once.

**Fix.** `Quarantine` holds the register's frames behind an attachment too.

**Test.** `WalkThroughIT.theReadmeWorksAsWritten` and `PackageIT`, which both failed without it.
