# One deadline for silent peers

**The problem.** A revoked device got in while the peer that knew stood still ([B140](bugs/B140-forgotten-revocation.md)). A wait of 5 s closed that, but was added to the heal after the handshake and the tree, and again at each new edge.
So it made heals late, and was [cut short case by case](waiting-for-a-stalled-peer.md): for a node with two witnesses, a device never met, one that came back in company, one lost with many or later than the peer, and 7 s after a start.
Each case was a hole that a tester could walk through ([B2711](bugs/B2711-past-visitor-ends-the-wait.md), [B2712](bugs/B2712-restarted-node-forgets-to-wait.md)), and where the wait did apply it was still too long ([B2561](bugs/B2561-four-in-a-line-heal-late.md), [B2716](bugs/B2716-a-polite-restart-waits-for-a-peer-that-is-off.md)).

**The design.** The node no longer guesses whether a device looks revoked. While any peer that it asks is silent, it waits for what the heal can spare. `revocation.Meeting` works that out, and `Partings` is gone.

- **It counts from the device's first answer,** so the handshakes, R6 and the tree are inside it.
- **It is what is left of 10 s:** 5 s are for finding the device (T8), four round trips for the key, and 1.3 s more between large sides. It is 4.5 s at most.
- **A heal pays it once.** Devices that come within 10 s share the first one's deadline, and a merge counts as having spent it. Each device still has its own round of questions (B702).

Nothing is paid while all peers answer, as in the heals of `relief-300`.

| simulated, unless it says otherwise | before | now |
| --- | --- | --- |
| a stall of 4 s: beside a past visitor; after a restart; never met; lost later than the peer; in company | gets in | shut out |
| the first two on real processes, with 4.3 s | read 28 and 17 messages | read none |
| four in a line at 600 ms, one off | 10.7 to 22.5 s | 8.2 to 9.95 s |
| a polite restart at 640 ms, one off | 8.6 to 9.2 s | 4.4 to 7.4 s |
| the same on real processes, with 3% loss | up to 13.9 s | 6.7 to 7.4 s |
| a return on a local network, beside a peer that has long been off | under 3 s | under 5 s |

**The cost** is the last row. While a given or remembered peer is off, every join and heal at that node takes about 4.5 s, where many took 1 to 3. A fleet in which some device is always off pays that often. The others go on sending meanwhile.
Far devices are waited for less than a lone node used to: 2.4 s at 650 ms, against 5. A group that has hung itself from a newcomer of better rank cannot call the roll for a loss until that newcomer's wait is over.

**What else was weighed.**

| option | verdict |
| --- | --- |
| Move the one round of questions that counts to the end of the wait. | Built first. It passed all of `protocol`'s tests, but the round's own patience came on top, so a join beside a peer that is off took over 5 s, and twenty of `security`'s tests failed. The round now stays at 1 s, and one last question leaves just before the deadline. |
| Leave three round trips for the key. | A join at 600 ms took over 5 s. |
| Wait for a peer however lately a view listed it. | `ConfirmedLeaveTest`'s heal, a moment after its split, came too late. Such a device may be due in the split's key, which has only 5 s. |
| Spare a peer whose last word is under 5 s old. | It passed, but would let the device in after a short split. With 2 s the test above failed again, since an idle link's last word is old. The view's loss is a sharper sign. |
| Make the view at once, and hold what members send. | Only reasoned. The view would be in time and useless: every member would hold its sends and its store for seconds at each join, and clients would be shown the revoked device. |
| Run the roll call during the wait, and hold only the install. | Only reasoned. Members of the other view stop from their answer (V3), so they would have no key for the whole wait. It would gain two round trips. |
| Let the device's side say that it has waited already. | Only reasoned. That is the word of the device that is being vetted. |

A longer wait showed two places in which a group stopped for it. A joiner that was its tree's root called the roll while its only child was unvetted, and a joiner held a call for a leave until its own wait was over. It now does not call, and declines after 1.25 s.

**What no design can do.** Take a node, a device that it hears, and a peer that says nothing. In one world the peer is off and the device honest. In the other the peer is stalled and knows that the device is revoked.
Until the peer speaks, the node gets the same packets in both, and so does the same. In the first it owes a key within 10 s of the heal, so in the second it has given one by then. The heal may have come before the node found the device, and a second device may belong to the first one's heal, so it cannot count from later either.
Our deadline is up to 5 s short of that bound when a device is found at once, since the side that was dialled cannot know how long the search took.

**Tests that changed.** These assumed the short wait beside a peer that is off, or sends that go on under a root that never calls ([B2343](bugs/B2343-root-never-calls-the-roll.md)).

| test | change |
| --- | --- |
| `AskBeforeTrustTest.aPeerThatWasOffAlreadyDoesNotSlowAnothersReturn` | It asked for one of the holes, within 3 s. Under a new name it allows 5 s, and `andByThoseWhoLostHimLongAfterHer` is its other world. |
| `LossFirstTest.aSequencerSeesALossThroughBeforeItJoinsABetterTree` | The loss must still come in 3 s, and the merge now in 6 s more. |
| `MeddlingTest.aChildThatListsAnotherNameOrTooManyHoldsNobodyUp`, `IntrusionTest.aFlawlessAnswerGetsTheKeyOnlyWithTheGrant` | The set-up waits until the stowaway has been vetted. The assertions are the same. |
| `FalseReceiptsTest.whatWaitsForProofIsBounded` | It is two tests now, with the same bounds. The sends are offered in 15 s, before V27 holds them. |
