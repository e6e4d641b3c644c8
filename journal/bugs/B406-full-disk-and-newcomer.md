# B406: a full disk and a newcomer stranded kept messages

**How it showed.** Holder and recipient shared a view for 98 s, and the message expired.

**Cause.** The full root's hub was a newcomer, which may not hold the message. The way around newcomers led to the full root.

**Fix.** That way now treats a failing member like one that may not hold the message, and tries the next.

**Test.** `StoreFleetTest.andAroundAFullRootAndANewcomer`.

**Found by.** The `store` tester, a model.
