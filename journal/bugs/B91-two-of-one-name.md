# B91: two running devices of one name stop its groups

**How it showed.** A replacement started while the old device was still on. On real processes at 823493d a bystander had 58 views in 25 s, and 245 of its 400 sends were refused. A copied folder of credentials did the same.

**Cause.** There were five, which a sweep of random pairs of such *twins* brought out one after another.
Where both met one node they took its link from each other in turn. A device that was refused a link still got an answer to its handshake, took that for a sign of life, and so never gave the peer up.
Where both answered a call, the root found a name listed twice, and called the same tree again. A twin of an ancestor attached, saw a loop and let go, ending the view each time. And two trees whose roots were twins had equal ranks, and never merged.

**Fix.** Twins are ordered, by generation and then by run. A link goes to the later generation; within one, a new run still takes it at once, since that is what a restart looks like, but a run that comes back must be the higher (L1).
A refused dial goes unanswered. A root that has both among the answers to two calls in a row bars the lower with a new frame, `Twin` (V18). Whoever meets both logs `twin`.
The cost: that frame; a few changes of view when a twin appears, and one more whenever a copy first meets a neighbour of the other; and a stopped device that goes back to an earlier credential at another address waits for a verdict.

A replacement for the root then split the group, and the members crossed to it one at a time: 32 to 40 s for twelve, on real processes. Now the first to cross names the rest to its new root, and the same case took 0.8 s.
In 40 simulated cases of up to twenty members on up to four sites a replacement took at most 6 s. A copy of the root took up to 8.7 s, but for two cases of 11.4 s. The cost: a root that restarts greets those that its first view lacks.

If both were roots of one rank and their members had never met, the directory took their claims for one, and the halves stayed apart. Now a claim of a known name from another address tells each of the other, and their children dial it, so that L1 decides. In 40 simulated cases 31 had stayed apart; now all merge, 34 of them within 10 s. The cost: after a root has moved, its children dial its old address once.

A stranger that replayed a dial of an earlier run caused a false `twin` warning, since a refused dial is never proved. The node now dials that address back, and warns only if that handshake succeeds. The cost: a dial every 10 s to a twin that keeps trying.

Once the twin that was in had been switched off, the other could take 16 s to get in: its dials had gone unanswered, and so had grown rare. Whoever refused it now dials it at the verdict on the first. At 200 ms and 2% loss, 22 of 200 simulated takeovers had taken over 10 s, and now the slowest takes 8.4 s. On real processes the slowest of 27 took 4.5 s, where 2 of 31 had taken over 10 s. The cost: that one dial.

The other six of those 40 took up to 32 s. A claim has one referral, and stale claims had used that up, so one twin was not told until its next claim, 20 s later.
A referral that names a twin now has a turn of its own, and both are told where their claims first meet. In 160 simulated cases the slowest merge took 1.3 s. The cost: one more referral for a claim from a new address.
Before this last fix, the last change of view came after 20 to 32 s in three of 1,500 random pairs, and none went on rekeying. That sweep was not run again.

**Test.** `TakeoverTest`, and `TwinTest`. On four real processes, a replacement and a copy each cost a bystander one view in 25 s, and all its 400 sends were `stable`. The fixes for twin roots and for replays were run on simulated time only.

**Found by** a tester.
