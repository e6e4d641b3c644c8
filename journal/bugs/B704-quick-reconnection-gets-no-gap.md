# B704: a quick reconnection without a position gets no gap

**How it showed.** A program opened a new connection, closed the old one with a message unread, and joined without `after_view`. About a quarter of such joins got no gap.

**Cause.** The join can be handled before the old connection's end, which is what B482's fix goes by.

**Fix.** At such a join the node asks the kernel whether any like client of the group has closed its end, by a write of no bytes. A program that joins before it closes its old connection can still read all that came on that one.

**Test.** `ClosingClientTest.aJoinThatIsReadBeforeTheEndOfTheLastConnectionGetsAGap`, and `GapsTest.soIsOneWhoseJoinOvertakesTheEndOfItsOldConnection`.

**Found by** a tester of the fixes, a model.
