# B842: a false root releases a `min_members` send (open for short holds)

**Found by** a model that read the list of limits, and doubted this one.

**How it showed.** A granted device cut a member off, and gave it a view that listed everybody. A send that was waiting for them went out to the device alone.

**Cause.** The size of a view was the parent's word.

**Tried, and undone.** Such a send waited until an entry of its node's was proved in the view, which takes every listed member's tag. But with two visitors coming and going at 600 ms, views ended before their proofs came.
The median wait rose from 1.7 s to 22, and 59 of 225 sends were refused. It was then proposed as a limit, which it is not: absent members answer nothing.

**Fix.** A member counts once it has shown itself, by that proof or by answering a probe on its own link (`Attendance`). An answer outlasts a view and needs no other member, and the proof needs no link to anybody.
Among six members at 600 ms, with three seeds of 60 sends each, none was refused. These are the mean waits to go out:

| a join or a leave | `min_members` | before | after |
| --- | --- | --- | --- |
| every second | 2 | 59 ms | 59 ms |
| every second | 4 | 59 ms | 637 ms, and at most 2.2 s |
| every 8 s | 4 | 13 ms | 71 ms |

**What is left.** A send whose hold is under 5 s, or whose client is leaving, goes by the list. Until a round trip has passed, an honest install and a false one look alike, since no answer can depend on a secret that this member chose in the same roll call.
To refuse such sends would break honest ones after every change of view.

**Tests.** `OpenHolesTest.aFalseRootThatListsEverybodyReleasesNoSendThatWaitsForThem` and `MinMembersTest`. `OpenHolesTest.norOneWithAShortHold` is expected to fail.
