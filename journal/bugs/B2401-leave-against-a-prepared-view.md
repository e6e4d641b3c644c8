# B2401: a leave is confirmed while a prepared view lists the leaver

**Found by** the model tester of the core, as a lead from reading. The test below showed it at the first try.

**How it showed.** A member answered an early call (V21), and left before the install reached it. The others had installed the prepared view, which lists it and whose key has its leaf.
They gave their tags for the old view, the leave was confirmed, and a member to which the root's next call was late then sealed a message in the prepared view. That breaks promise 5.

**Cause.** A leaver that may be listed in a later view must ask everybody (V11), but only ordinary answers counted. The Spin model had the right rule all along, so it passed: nothing ties it to the code.

**Fix.** An early answer counts too, until the next install. It must outlast the early call, which a member erases after some seconds or at the next call, whether or not the root has decided it.
The cost: after a fade for which a view was prepared and not used, a leaver asks each member itself, until the group next changes its view. That was [B2560](B2560-leave-is-unconfirmed-long-after-a-fade.md), whose fix replaced this one.

**Test.** `ConfirmedLeaveTest.norIfTheLeaverHadOnlyAnsweredAnEarlyCall`. In the model, `TAGS_AFTER_AN_EARLY_ANSWER` is the code as it was, and fails `confirmedLeave`.
