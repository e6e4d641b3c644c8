# B2341: `netcheck` passed beside a dead device, if over 32 were missing

**Found by** the model tester of the operator's tools.

**How it showed.** It checked the first 32 of 33, and exited with 0.

**Cause.** The bound on peers cut off the needed too.

**Fix.** It goes on through the needed, 32 at a time, until one fails.

**Test.** `NetcheckTest.noNeededDeviceIsLeftOutForTheirNumber`.
