# B431: no clock before the split (open)

**Found by** the tester of the core, a model.

**How it shows.** If nobody had stored or watched anything before a split, the wall clocks decide between its sides' values.

**Cause.** A group's clock travels only in the store's exchange, which an unused store never begins.

**Test.** `sidesThatHaveMetAgreeOnTheTimeEvenIfNobodyHadStoredAnything`, expected to fail.
