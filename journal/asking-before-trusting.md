# Asking before trusting

**The problem.** A node that missed a revocation shared a key with whoever answered first ([B500](bugs/B500-restarted-node-trusts-first.md), [B501](bugs/B501-returning-node-trusts-first.md)). The rule that came of it is R7.
`revocation.Vetter` does the asking, once for all groups. The hard part is where a device should wait meanwhile.

**First, at the tree's door.** Greetings and attachments were delayed. But a merge passes through several links in turn, and their waits added up. These are the means of the slowest heal in `narrow-radio` (64 kbit/s), over three to six draws each:

| version | heal |
| --- | --- |
| no asking | 11.6 s |
| at the door: ask all who share no view, and three far remembered peers | 25.4 s |
| wait, but send no probes | 20.1 s |
| ask only once in a heal | 24.9 s |
| delay greetings in place of dropping them | 27.9 s |
| stop once a far given peer has spoken | 15.6 s |
| at the roll call, with no exception | 14.9 s |

The guess that the probes' bytes were the cause was mostly wrong: the delay alone does most of it. So that version grew four exceptions, and each was a leak: [B140](bugs/B140-forgotten-revocation.md), [B701](bugs/B701-thin-uplink-does-not-ask.md), [B702](bugs/B702-unvetted-attachment.md) and [B525](bugs/B525-short-absence-skips-the-asking.md).
Holding some of a link's frames also let others overtake them ([B523](bugs/B523-list-stuck-after-a-heal.md), [B547](bugs/B547-report-behind-a-greeting.md)).

**Now, at the roll call.** A place in the tree gives no key. That crosses an edge only by a call and its answer, so `overlay.Quarantine` holds just those two frames. The tree forms at its own speed, and all its new edges are vetted side by side.
A held call stops the whole group ([B171](bugs/B171-a-waiting-node-holds-its-group.md)), so an unvetted edge gives no cause for one. Only speed rests on that.

**What else was tried.** Letting the call go 1.25 s after a member's first new edge gave heals of 5.7 and 7.4 s in `merge-storm`, against 6.3 s, and was dropped.
Vetting a member that a view had only just left out made splits late by a round trip, in 5 of 10 draws of `hunt-342-shrunk`. It is now spared if its link never lost touch, which is the fact that B525's timer had guessed at.
A held call keeps twenty talking members waiting for over 2 s, in 3 of 8 draws of `crowd-3`. Declining unvetted joiners' answers made that 1 of 8, and declining their calls too made 3 of 12 joins 9 s late. Both were undone. Not calling an unvetted joiner at all gave 2 of 18, and was kept. [B522](bugs/B522-asking-breaks-two-figures.md) has the rest.
Making the view at once, and holding sends, was only reasoned: every member would have to hold its sends, deliveries and store, and clients would be shown the revoked device.
Knocks every few seconds from every node broke the figures for idle traffic, and were thinned to those of D9.

**Cost.** A join or a heal takes up to 2 s longer while any peer is off, or 3 s if that may be a relay, and a node's first meeting on a local network 1.25 s. A call that passes an unvetted edge holds the group's sends for as long.
In `merge-storm` the link fails again in mid-merge, and the last fragments meet 3 s after that. Its slowest heal is therefore about 6 s, against a bar of 5 s. Sharing one wait among devices that come close together might keep the bar, but is B702 again.

A peer that has a session is now asked by [one query](bugs/B1632-repeated-questions-on-thin-uplinks.md), and searched for only if it does not answer.

**What is left.** Only the two members at a new edge ask. While it waits, the device learns the ranks on its way to the root, and the contacts by which trees find each other, but [nothing of the register](bugs/B1020-unvetted-device-learns-who-belongs.md).
