# B131: a value that is read late is misdated if it bears its bridge's first stamp in the view

**How it showed.** In a simulated group, a bridge read `open` 13 s late, and its publisher was gone by the next heal. It beat `shut`, which
another side had published 9 s after it.

**Cause.** A bridge dates a value by what it knows of the publisher's clock, and forgets that at each view, since a frozen machine's clock
stands still. With no earlier stamp, the date is that of the reading.

**Fix.** A value says how long after the beginning of its round it was published (`Occasion`), and the reader adds that to when it saw the
round begin. In case the beginning was read late too, a bridge keeps its old readings of the others' clocks until a stamp of its own has come
back in the new view. The date by the round counts only if it is over a second
earlier than the readings'. At first the earliest counted, and that brought B122 back: bridges see a round begin some way apart
(`ReconciliationTest.norIfTheOtherBridgeSawTheViewAMomentLater`). The cost is in [B127](B127-round-cut-short.md)'s.

The view that a bridge joins may be an old and quiet one, which at first dated its values too early by that view's age. It now counts as a round
that was missed, and the first value or digest in it makes the bridge ask for another
(`aBridgeThatStartsInAQuietViewDoesNotTakeThatForItsBeginning`). Until then its values have no date by the round.

A value also says how long it had waited at its own bridge when it was sent, which costs one more field. So a bridge that has only just joined dates
a backlog rightly (`norIfItWaitedAtItsBridgeAndIsTheFirstThatThisOneHearsFromThere`).

Bridges that had all joined a quiet view shared no round, so on real processes a first value that waited at a paused node beat one from 3 s later. A bridge that
joins now asks at once, which costs one message (`bridgesThatJoinedAQuietViewCanDateEachOthersFirstValues`).

**Still open.** No bridge sees a wait at a node, on either side. A bridge that has no stamp of a publisher, and shares
no round with its value, then has only the time of reading. That happens if it reads the view late too, or if either has only just joined and its request has not come through. Taking
a joined view for its beginning mended some of this, and was undone, as above. A split makes it forget the other side's stamps, so a bridge that is paused across a heal is such a one:
on real processes that left 5 of 696 topics wrong in one run of three. Keeping the readings through a split would misdate the values of a machine that was frozen in it. Four tests in `ReconciliationTest` are expected to fail:
`norIfItsValueIsTheFirstThatThisBridgeHearsOfItsAuthor`, `aBridgeThatStoodStillAcrossAHealDoesNotTakeWhatItReadsThenForNew`, `andThoughThatWasItsBridgesFirstView` and `andStillBeatsAnEarlierOne`.

**Test.** `ReconciliationTest.aValueThatWasReadLateLosesThoughItBoreItsBridgesFirstStampInTheView`, `…FirstStampOfAll`, and the two tests
after that.

**Found by.** Review.
