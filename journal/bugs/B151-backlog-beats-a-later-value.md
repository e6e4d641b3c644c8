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

The late value still stayed if its bridge was killed, or put out of the group, within that round trip. A first try had the displaced value's bridge undo it at once. That undid values which really were the later,
since a few short freezes of a machine look just like a wait. Now no one bridge is needed. Each knows the dates ([B131](B131-first-stamp-read-late.md)), and keeps a value that was `Displaced` by an older one.
If no undoing has come after 3 to 6 s it asks for a round, and 10 s later it restores the value itself. Two things rule that out: the older value's bridge had seen the other when it published, or it answers and holds the same values.
So dates overrule only a bridge that is gone, and only between values that crossed on their way. A bridge that is put out keeps its undoings for its return.

It costs up to 8 MiB a group while values are displaced, and a round of digests if an undoing takes over 3 s. With the bridge gone the late value is served for up to 16 s.

No design can do without that last guess. If a bridge is gone, and its value crossed another, a wait in the network and an earlier freeze of its clock give the others the same message at the same time.

**Test.** `ReconciliationTest.valuesThatWaitedDoNotBeatOneThatWasPublishedLaterInTheSameView`, and the tests after it: `norIfTheirBridgeIsKilledBeforeTheUndoing` was expected to fail.
In the first case both now retain `shut`. On real processes, with the bridge killed before its undoing, the other now retains `shut` too, where it kept `open`.

**Found by.** A tester.
