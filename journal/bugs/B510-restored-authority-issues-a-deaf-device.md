# B510: a restored authority issues a device that gets no kept messages

**How it showed.** Ben's new laptop got generation 1, while the register held 2. It joined, and was owed nothing.

**Cause.** As for [B509](B509-restored-authority-revokes-nothing.md).

**Fix.** The same.

**Test.** `CaTest.anOldCopyRevokesAndOutranksWhatItNeverSaw`.

**Found by** the `operator` tester, a model.
