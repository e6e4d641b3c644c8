# B842: a false root releases a `min_members` send

**Found by** a model that read the list of limits, and doubted this one.

**How it showed.** A granted device cut a member off, and gave it a view that listed everybody. A send that was waiting for them went out to the device alone.

**Cause.** The size of a view was the parent's word.

**Tried, and undone.** Such a send waited until an entry of its node's was proved in the view, which takes every listed member's tag. That stopped the attack.
But a tester had two visitors come and go at 600 ms, and views then ended before their proofs came. The median wait rose from 1.7 s to 22, and 59 of 225 sends were refused.
A proof from an earlier view would not do, since a false list names just those members. The attack is the smaller harm: the outcome is true, and a root can keep a message from members anyway.

**Test.** `OpenHolesTest.aFalseRootThatListsEverybodyReleasesNoSendThatWaitsForThem`, expected to fail.
