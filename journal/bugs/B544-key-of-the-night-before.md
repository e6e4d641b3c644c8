# B544: after a suspension, a send went out under a key ten hours old

**Found by** a tester, a model.

**How it showed.** Three machines were suspended for ten hours. A send that waited at each was `stable` in the old view, 0.2 s before the new key came.

**Cause.** A view's age only made the root call the roll. Nothing held sends for that.

**Fix.** Before it seals, a member ends a view that is an hour old by its own clock (K7). It costs a running group nothing, since the root renews by 55 minutes.

**Test.** `SleepTest.nothingGoesOutUnderTheKeyOfTheNightBefore`.
