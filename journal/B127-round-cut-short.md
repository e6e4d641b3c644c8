# B127: a value that waited at its node wins if the round is cut short

**How it showed.** In B96's case the old value stayed at every bridge if a third node joined just after the heal, or if its bridge had once
stood still and so asked for another round.

**Cause.** The late value replaced the later one on delivery. That one lived on only until its round's resend reached it, and a new round
discarded it.

**Fix.** A bridge keeps its own `Displaced` values across rounds. When the other bridge's next digest shows that the replacement is over a
second older, it restores its own with `undoes`. It costs up to 8 MiB more, and one message for each such topic.

**Still open.** Only a value's own bridge knows its date for sure. If either bridge is gone when the round is cut short, the late value
stays. A third bridge has only an upper bound for each date, and so could undo the later value.

**Test.** `ReconciliationTest.norIfTheRoundIsCutShort`, at each step, and the test after it. In both first cases both bridges now retain
`shut`.
The test marked B127 in that class shows what is still open.

**Found by.** A tester, who was trying to break B96's fix.
