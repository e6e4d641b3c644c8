# B583: a will fired after a clean DISCONNECT on a full disk

**Found by** the tester of clients and connectors, a model.

**How it showed.** A pump disconnected while the disk was full. The operator stopped the node, made room and started it. "DIED" then replaced the pump's last value.

**Cause.** The end of the claim was only in memory.

**Fix.** When the database cannot save it, an empty file beside it does. A disk that is read-only or out of inodes takes not even that.

**Test.** `InheritanceTest.aWillThatWasWithdrawnOnAFullDiskIsNotFired`.
