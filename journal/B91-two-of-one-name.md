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

**Still open.** If both are roots of one rank and their members have never met, the directory takes their claims for one, and the halves stay apart, each with a key that works.
In 1,500 random pairs, a third of which started with the whole group, three ended so. In three more the last change of view came after 20 to 32 s. None went on rekeying.
Once the twin that is in has been switched off, the other took 11 to 16 s to get in, in 3 rounds of about 70; that was not traced.
And a stranger that replays a dial of an earlier run causes a false `twin` warning, since a refused dial is never proved. To prove it would take the answer that must be withheld.

**Test.** `TwinTest`. Its `bothAreRootsAndTheirMembersHaveNeverMet` and `aReplayOfAnEarlierRunIsNoTwin` are expected to fail. On four real processes, a replacement and a copy each cost a bystander one view in 25 s, and all its 400 sends were `stable`.

**Found by** a tester.
