# B63: a mere suspicion ended a view

**How it showed.** Some members had yet to report in a view, a child faded for a moment, and the root called the roll with no verdict. The next view had the same 148 members.

**Cause.** `Coordinator.isLost` limits how long it waits for a search. When that time was over it said that members were lost, where the rest of the method would not have.

**Fix.** It goes on to the other tests instead. It costs nothing.

**Test.** `MereSuspicionTest`. The network that showed it has no needless view on the simulator.

**Found by** review.
