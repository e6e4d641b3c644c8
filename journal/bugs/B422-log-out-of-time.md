# B422: a listener's fast clock scrambled the log

**How it showed.** Two authors kept messages by turns, and `log` gave 0 2 4 6 1 3 5 7.

**Cause.** Only a run's first message took the group's clock. The next ones stood still behind it.

**Fix.** Every message takes the group's clock.

**Test.** `KeyedTest.aListenersFastClockDoesNotUpsetTheLog`.

**Found by.** The `core` tester, a model.
