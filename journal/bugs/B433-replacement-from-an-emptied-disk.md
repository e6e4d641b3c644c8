# B433: replacement from an emptied disk (open)

**Found by** a tester of the fixes, a model.

**How it shows.** A keyed replacement that is sent alone from an emptied disk is undone if it expires before the heal, or if its node first restarts with a slow clock.

**Cause.** An emptied disk knows nothing of what it replaces.

**Test.** `aBriefReplacementFromAnEmptiedDiskStands`, expected to fail.
