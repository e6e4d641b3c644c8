# B431: no clock before the split

**How it showed.** If nobody had stored or watched anything before a split, the wall clocks decided between its sides' values.

**Cause.** A group's clock travelled only in the exchange, which an unused store never began.

**Fix.** A member tells each new parent its wall clock, in one piece of 12 bytes. The exchange begins if one is over a second ahead. A clock that is set wrong during the split still chooses the winner, but the loser is now [kept and told as a conflict](../a-value-for-each-writer.md). Keeping the reading from before a step was built and undone, since clocks that were set right after a boot then stayed wrong. Beginning it always would start the store's thread at every node, and cost an echo in every view.

No rule serves both cases. Let two clocks agree, and after a split let one be set forward by an hour. Either it is wrong now, or both were an hour slow and the other is set right at a reboot. That node sees the same in both, but must keep its old reading in the first and drop it in the second. The second is what NTP does, so it drops it.

**Test.** `StoreFleetTest.sidesThatHaveMetAgreeOnTheTimeEvenIfNobodyHadStoredAnything` and `aLaterValueThatLosesToAClockThatWasSetInTheSplitIsToldAsAConflict`.

**Found by.** The tester of the core, a model.
