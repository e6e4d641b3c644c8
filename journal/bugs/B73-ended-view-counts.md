# B73: the lab took a view that has ended for a key

**How it showed.** Three members that rekey for 39 s passed. In `hunt-848920` a heal of 11.1 s was reported as 0 ms.

**Cause.** `Side` never read when a member heard `rekeying`.

**Fix.** A side meets a deadline only if an exact view is open at every member then. A view from before the event counts only if it did not end. At rest, a rekey of over 10 s is a violation, and a run goes on while one is open.
Beside an excused member, which may end a view at any time, a view that all the others held open together is enough. It costs nothing at run time.

**Test.** Six planted histories in `StrictnessTest`. The outside check had the same flaw: two of its doctored records pass without its fix.

**Found by** review.
