# B132: over 8 MiB of retained values, a heal brings a replaced one back

**How it showed.** In a simulated group, one side replaced a value and then retained 9 MB on other topics. After the heal it served the
replaced value, which the other side still held.

**Cause.** A bridge that drops its oldest value for room also forgets what that one had replaced.

**Fix.** None, and none was tried. It could keep the lineage without the body, which would move the bound and not remove it.

**Test.** `ReconciliationTest.aValueThatWasDroppedForRoomDoesNotLetTheOneBeforeItBack`, expected to fail.

**Found by.** Review.
