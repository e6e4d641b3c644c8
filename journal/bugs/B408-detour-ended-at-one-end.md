# B408: a returning device heard of no expired message

**How it showed.** After a newcomer had become the root, a returning device had no gap in 130 s, and `caught_up` only after 60.

**Cause.** A member ended its detour in a view that it never saw changing. Its former host waited for its echo for good.

**Fix.** Whoever ends a detour says so, and says it again to any piece that still comes.

**Test.** `StoreFleetTest.aDetourThatHasEndedHoldsUpNobody`.

**Found by.** The `record` tester, a model.
