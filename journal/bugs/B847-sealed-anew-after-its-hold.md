# B847: a send went into the next view after its hold had run out

**Found by** a tester, a model, that judged a record of clients' requests under faults.

**How it showed.** Twice in 128,000 sends, one with a `hold_ms` of 0 or 200 was delivered in a view that was installed 1.2 s later.

**Cause.** A message that the old view had not numbered is sealed anew (V22). That asked for its view, its readers and its members, but not for its time.

**Fix.** A sealed send keeps the end of its hold, and after that it stays `unknown`. *Cost:* more sends with a short hold end so.

**Test.** `PreparedViewTest.norIsOneWhoseHoldHasRunOut`.
