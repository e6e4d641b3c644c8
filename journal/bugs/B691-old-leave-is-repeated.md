# B691: a device repeated an old leave, though its later join was on its disk

**How it showed.** Dan resigned, joined again and restarted, and signed a new leave unasked. No message was kept for him. It took a flipped bit in the register, or a join made under an earlier build.

**Cause.** B474's note that a leave is owed was believed without a look at the registration beside it.

**Fix.** A join on the disk outweighs the note.
*Cost:* a node that is killed after it saved a join that a peer showed, and before it outbid that, is named as missing until it leaves again. That window is at most a second.

**Test.** `OutlastingTest.aJoinOnTheDiskOutweighsAnOlderNoteThatALeaveIsOwed`.

**Found by** a tester of the fixes, a model.
