# B190: a retained publication that had expired on its way reached subscribers

**How it showed.** A retained command with an expiry of 2 s waited 8 s behind readings. Subscribers got it, with 2 s left.

**Cause.** It must go out, since it replaces the value before it ([B148](B148-three-of-mqtts-rules.md)), and receivers handed it on as it came.

**Fix.** They hand it on with the time that it has left by its date, or not at all. It costs nothing.

**Test.** `ReconciliationTest.aRetainedValueThatExpiredOnItsWayReplacesTheLastButIsNotHeard`. In the first case subscribers now hear nothing.

**Found by.** A tester.
