# B2343: a listed root can keep a departed member's key in use (narrowed)

**Found by** a model, from SECURITY.md's own account. It had no row among the defects, and no test.

**How it shows.** The root passes messages on, and ignores all news of a crash. A minute later the members beside it still seal under the dead member's key. None of those sends is confirmed.

**Cause.** News of a verdict reaches other branches only through the root.

**Fix.** `membership.Appeal` (V27). Only a proof from every member (A3) cannot be forged by the root, so both halves rest on its absence.
A member that gave a neighbour up seeks that proof after 5 s. If the view is then stuck for 5 s longer than an honest root would leave it, the member sends its alarm to all the others, twenty a second. And any member whose own sends are stuck for so long holds the next.
A view that is only slow does neither, so an overloaded group is not dialled. The cost is one marker after a wrong verdict.

**What is left.** The old key is in use for about 25 s. If only the root was watching the dead member, a member that has been quiet seals its next 20 s of sends, however much later.
A lease would close that: seal only within some seconds of a proof. But proofs are made for one sender each, so every send after a pause would wait for a marker's round first, which doubles the wait of most sends in a large group. We did not build it. A root that keeps its links slow can also put the hold off.

**Test.** `OpenHolesTest.aListedRootThatNeverCallsTheRollDoesNotKeepADeadMembersKeyInUse` and `norAtASenderThatNobodyTells`. `evenIfItHasSentNothingSinceTheCrash` is expected to fail.
