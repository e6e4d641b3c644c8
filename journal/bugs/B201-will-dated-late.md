# B201: a stopping bridge dated a will up to 10 s late

**How it showed.** A gauge had 12,000 readings in its socket when its bridge got SIGTERM. It went to another bridge 3 s later, and `online` was acknowledged. Its old will, `offline`, was retained.

**Cause.** Since B174 a stop reads on for up to 10 s, and the will was dated when that ended.

**Fix.** It is dated by the signal, or by its client's last publication if that is later. It costs nothing.

**Test.** `ArrivalsTest.orByTheSignalThatStopsTheBridge`. In the first case `online` is now retained.

**Found by.** Review.
