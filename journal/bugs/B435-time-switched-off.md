# B435: time switched off

**How it showed.** An order for an hour passed as fresh a day later, if its holder had been off or its disk had hung.

**Cause.** Only time that had surely passed at the store counted.

**Fix.** A job's wait for the disk now counts. Time off cannot delete anything: a day off and a clock set forward by a day look the same, and an early expiry is a loss. But it lowers `expires_ms`, at every later holder too, as far as the time of sending bears it out. The commands then print `expired`.

At first I compared the wall clock with the group's. Those are one clock, so a steady error aged fresh messages, and the bridge dropped them. The time off is now a difference of one machine's readings.

It is still open for values, which bear no time of sending to check it by.

**Test.** `ExpiryTest`. `OpenStoreBugsTest` has the values, and is expected to fail.

**Found by.** A model that read the documents against the promises.
