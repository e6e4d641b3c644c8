# B2206: live messages that are not stored stop every fetch

**Found by** a model's reading of the design, and then by the test below.

**How it showed.** While live messages or values kept being missed, a node fetched nothing over a way that took more than a second.

**Cause.** Each miss abandoned all running pulls.

**Fix.** A miss lets the running pull end, and makes the next one ask about everything. Only a failed disk abandons one.

**Test.** `BarrierTest.aLongFetchEndsThoughLiveMessagesKeepBeingMissed`.
