# B139: a root leaves just after a merge, and its site-mate makes a view of itself alone

**How it showed.** With no fault, at round trips of 300 to 600 ms, when the root left 50 ms after a merge: in 15 trials of 160 on real processes, and in 8 of 160 at 823493d. If the mate then left too, that was confirmed at once, since its last view had nobody else, and the others still sent under a key that it held.

**Cause.** Just after a merge members are moving to their ideal parents, and one of those was the leaver. A root took a child that moved away during its call for lost, and looked for nobody. It also took the tree's size for a sign that all were in, though a moving member is counted twice.

**Fix.** A root looks for whoever was in the tree when it called and has dropped out with no verdict, and waits for them (V5). If one is back in the tree where the call has passed, it calls again, once. It does not call while it is still looking.
*Cost:* a roll call during which a member moves away takes a few round trips longer.

**Test.** `DropoutTest` and `LeaveAfterMergeTest`. The second call has no test of its own. On real processes the mate's next view was short in 15 to 27 trials of 120 before, in 4 to 6 without the second call, and in none of 240 with it.

**Found by** a tester.
