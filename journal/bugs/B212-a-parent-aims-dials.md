# B212: a parent can aim any number of its children's dials

**How it showed.** A parent named 500 addresses in 5 s as those of its twin, and its child sent 499 dials to them.

**Cause.** Nothing proves that a parent has a twin (V18), and those dials had no allowance.

**Fix.** A member makes four at once, and then one a second, for each group. *Cost:* none that an honest group should meet, since a root claims less often than that.

**Test.** `FalseTwinTest`, on simulated time.

**Found by** review.
