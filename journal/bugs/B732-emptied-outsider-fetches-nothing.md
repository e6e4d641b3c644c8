# B732: an emptied device without a client fetched nothing

**How it showed.** Its message expired unfetched, beside a holder.

**Cause.** It heeded an offer only if it remembered belonging.

**Fix.** It takes a granted peer's word, for up to 64 groups in a run. A stolen device can thereby use that many groups' room on its disk, where their grants overlap.

**Test.** `OutsiderTest.soDoesOneWhoseDiskWasEmptied`.

**Found by.** A tester of the fixes, a model.
