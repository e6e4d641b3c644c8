# B606: `--keep` reordered a client's publications at its own bridge

**Found by** the `mqtt` tester, a model.

**How it showed.** At a split, 8 or 9 of 200 came out of order.

**Cause.** A kept publication is never sent again, so it came from the disk, outside the order of its lane.

**Fix.** `OwnKept` gives it to this bridge's subscribers in its turn, and the late copy is dropped. At other bridges it is still a late message.

**Test.** `KeptTest.oneThatAViewLeftUndeliveredKeepsItsPlaceAtItsOwnBridge`.
