# Asking before trusting

**The problem.** A node that missed a revocation shared a key with whoever answered first ([B500](bugs/B500-restarted-node-trusts-first.md), [B501](bugs/B501-returning-node-trusts-first.md)). The rule that came of it is R7.

**Where to wait.** Holding the roll call stops the whole group ([B171](bugs/B171-a-waiting-node-holds-its-group.md)). Saying that the node is absent, as at a start, would break up two nodes that return together.
So `overlay.Quarantine` delays only the frames by which one unlisted device enters the tree, and `revocation.Vetter` does the asking, once for all groups. The wait counts from when the device turned up, so both ends wait side by side.

**What failed.** The first version had every member ask all its given and remembered peers. That ruins heals over thin links. These are the means of the slowest heal in `narrow-radio` (64 kbit/s), over three to six draws each:

| version | heal |
| --- | --- |
| no asking | 11.6 s |
| ask all who share no view, and three far remembered peers | 25.4 s |
| wait, but send no probes | 20.1 s |
| ask only once in a heal | 24.9 s |
| delay greetings in place of dropping them | 27.9 s |
| stop once a far given peer has spoken | 15.6 s |

The guess that the probes' bytes were the cause was mostly wrong: the delay alone does most of it. The first version also took `merge-storm`'s slowest heal to 6.2 s, over its bar of 5 s.
So a node that has company does not ask about a far device if a far given peer has spoken, or if its uplink is thin. Both trials then passed. A node that is alone always asks.

Knocks every few seconds from every node broke the figures for idle traffic, and were thinned to those of D9. A knocker's second dial was at first lost to the limit of one a second.

**Cost.** A join or a heal takes up to 1.65 s longer while any peer is off. So does a node's first meeting on a local network, by 1.25 s.

**What is left.** Those two exceptions, in which the revocation still arrives as soon as a knowing node is heard. And for 5 s after a member has admitted one device, or during a roll call, it takes an attachment without a greeting unvetted, since the members of a merging tree move about.
