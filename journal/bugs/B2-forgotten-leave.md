# B2: a member forgot a leave, and sealed in a view that listed the leaver

**How it showed.** Once in about 50,000 random schedules. The leaver had answered a roll call, and then told a member whose open view was without it. That roll call reached the member afterwards.

**Cause.** `Farewells` forgot a leaver as soon as it had answered it.

**Fix.** A member remembers the last 1,024 incarnations that have told it of their leave, and ends any view that lists one before it seals anything. No clock is involved. It costs up to about 100 kB for a group that has seen so many leaves.

**Test.** `ForgottenLeaveTest`. The schedule passes, but other changes have moved it, so only the direct test shows anything.

**Found by** review.
