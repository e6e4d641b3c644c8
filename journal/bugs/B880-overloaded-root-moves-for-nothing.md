# B880: a root moved for nothing where all were overloaded

**Found by** `OverloadTest.aCrashCostsEachGroupOneView`, in 2 draws of 24.

**How it showed.** A crash cost some groups a second view of the same members.

**Cause.** A starved root stood aside (T13) if any one child was not starved at that moment.

**Fix.** Most of its children must be fit. None of the 24 draws fails.

**Test.** That one.
