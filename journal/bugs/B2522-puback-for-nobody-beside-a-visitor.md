# B2522: a PUBACK for a reading kept for nobody, beside a visitor

**Found by** a model tester of the bridge's fixes. An emptied node was cut off with a passing visitor. With `--keep` every reading got a PUBACK of success, and none reached the group after the heal.

**Cause.** The fix of B2287 counted all members of the view, though nothing is kept for one that does not belong.

**Fix.** Passing visitors are left out. It costs nothing.

**Test.** `NodeGroupsTest`.
