# B151: retained values that waited behind a backlog replaced a later one

**How it showed.** Fifty readings waited at a paused node. Just after the heal another bridge published `shut`, and then all retained `open 49`.
A will behind a backlog could do the same with no fault at all.

**Cause.** Within a view the order of delivery decided, unless the bridge was stopping (B122).

**Fix.** [B127](B127-round-cut-short.md)'s mends the first case. For the second, any bridge now gives way as a stopping one does, if its value has
waited over a second. Subscribers hear the late value and then the right one. It costs one message for each time. At first an undoing was dropped if another value had come between, so a second backlog
still won, and of two displaced values the earlier could stay. Now a later undoing replaces an earlier one, and the bridge of a value that came
between gives way in its turn. An undoing also counts in another round, and a bridge gives way to a late value once it has its age.

An undoing that a view cuts short is sent again in the next, and followed by a request to compare. In 800 random histories with backlogs and changes of view, 76 ended
with a wrong value without that, and none do with it.

**Still open.** If the bridge is killed or put out of the group within that round trip, the late value stays. Tried: the bridge of the displaced value undoes it too, going by its
readings of the other's clock. That mends this case, but a few short freezes of a machine look just like a wait, and then a value that really was the later
is undone (`aValueFromABridgeWhoseClockStoodStillIsNotTakenForOneThatWaited`). It also lost the last value in one random history with no fault at all. So it was dropped.
`norIfTheirBridgeIsKilledBeforeTheUndoing` is expected to fail.

**Test.** `ReconciliationTest.valuesThatWaitedDoNotBeatOneThatWasPublishedLaterInTheSameView`, and the tests after it.
In the first case both now retain `shut`.

**Found by.** A tester.
