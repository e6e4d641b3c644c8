# B486: one bit in the register's first line lost all of it

**Found by** the `operator` tester, a model.

**How it showed.** The node started without its register, and kept a message for nobody.

**Cause.** Any other first line was taken for a later version's.

**Fix.** It is taken for damage if any line has a sound checksum.

**Test.** `RecordLogTest.aDamagedHeaderCostsNoRecord`.
