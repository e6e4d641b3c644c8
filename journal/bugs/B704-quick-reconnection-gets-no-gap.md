# B704: a quick reconnection without a position gets no gap (open)

**How it showed.** A program opened a new connection, closed the old one with a message unread, and joined without `after_view`. About a quarter of such joins got no gap.

**Cause.** The join can be handled before the old connection's end, which is what B482's fix goes by.

**Why it is open.** It then looks like a second program's first join. A gap for each of those would be false for most. A client that gives its position, as the library does, is not affected.

**Test.** `GapsTest.soIsOneWhoseJoinOvertakesTheEndOfItsOldConnection`, which is expected to fail.

**Found by** a tester of the fixes, a model.
