# B842: a false root released a `min_members` send

**Found by** a model that read the list of limits, and doubted this one.

**How it showed.** A granted device cut a member off, and gave it a view that listed everybody. A send that was waiting for them went out to the device alone.

**Cause.** The size of a view was the parent's word.

**Fix.** Such a send waits until an entry of its node's is proved in the view, which takes every listed member's tag (O5).
*Cost:* one more confirmation before a node's first such send in each view.
A send with a hold of under 5 s, or whose client hangs up, still goes by the list: it would otherwise be refused in honest groups. A root can still withhold a message from members that are there, which its outcome shows.

**Test.** `OpenHolesTest.aFalseRootThatListsEverybodyReleasesNoSendThatWaitsForThem`.
