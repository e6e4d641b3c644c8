# B127: a value that waited at its node wins if the round is cut short

**How it showed.** In B96's case the old value stayed at every bridge if a third node joined just after the heal, or if its bridge had once
stood still and so asked for another round.

**Cause.** The late value replaced the later one on delivery. That one lived on only until its round's resend reached it, and a new round
discarded it.

**Fix.** The first fix had the displaced value's own bridge restore it, and failed if either bridge was gone. Now nothing is replaced before
it is compared. A value names the view in which it was published. If it is delivered in another, it is one of the `LateValues`: it is served,
but stays out of lineages and rounds until its bridge has sent it again with its age, which that bridge does in every round until it is
confirmed. The PUBACK waits for that. If the bridge is gone, the others date the value after 10 s by what they know of its clock. One that
they cannot date beats only the value that its publisher's bridge had served. A value that beats a late one is sent again ahead of the rest of its set. `Displaced` and B96's undoing are gone.

It costs about 100 bytes on each retained publication. One that waits for a view, as does a bridge's first in a group that it has yet to
join, costs a second message and a round trip before its PUBACK. That first one counts as a second younger, since at first it could lose to a value
confirmed just before it (`theValueByWhichABridgeJoinsBeatsTheOneJustBeforeThoughItSeesTheViewLater`).

**Test.** `ReconciliationTest.norIfTheRoundIsCutShort`, `aValueThatWaitedLosesThoughTheLaterOnesBridgeIsGoneAndTheRoundIsCutShort`, and the
four tests from `aValueThatWaitedIsComparedByItsAgeThoughItsOwnBridgeIsGoneAtOnce` on.
On real processes both first cases retain `shut`.

**Found by.** A tester, who was trying to break B96's fix.
