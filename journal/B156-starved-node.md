# B156: a starved node refuses late, and goes at a slow reader's pace

**How it showed.** It was written into `client-api.md` as a rule, after the collapse at ten times the load. That weakened two promises: a send is held for no longer than its `hold_ms`, and a full buffer holds its group up for at most 2 s.

**Cause.** O12. A node that is short of processor time leaves a client's requests unread for a while after each refusal, and `hold_ms` counts from the reading. It also does not put out a client that is behind but reads on, so deliveries wait for that client.

**Fix.** None was tried. O12 is what ended [the collapse](overload.md), which was worse. A fix would have to note when a request arrived without reading it, and refuse more cheaply.

**Test.** `StarvedNodeTest.aStarvedOneOwesItsRefusalsAllTheSame`, expected to fail. `aReaderOnAStarvedMachineSetsThePaceUntilItStops` shows the other half.

**Found by** review.
