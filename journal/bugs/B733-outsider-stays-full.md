# B733: a device outside the view goes on calling its disk full (open)

**How it showed.** A disk was full for five seconds while its device fetched from outside. With room it stored every message, but `status` still gave the failure (P81, P96). This came with the fix of B428.

**Cause.** `Replica.advance` recovers only once the exchange has pulled everything, which it says only of a member.

**Why it is open.** No fix has been tried.

**Test.** `OpenOutsiderBugsTest.aDiskThatHasRoomAgainIsNoLongerCalledFull`, which is expected to fail.

**Found by** a tester of the fixes, a model.
