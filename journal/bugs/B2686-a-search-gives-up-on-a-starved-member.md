# B2686: a search gave up on a starved member before its next cycle

**Found by** a test, which the fix of [B2685](B2685-a-starved-root-makes-a-crash-late.md) turned red in four draws of eight.

**How it showed.** A member that has its processor every 400 ms was left out of a view, though it was in reach.

**Cause.** It had stood aside, and its children let go of it when the root died. The new root sought it, and gave it a round trip and 250 ms. B2685 only changed the view in which it stands aside.

**Fix.** A search also allows for the cycle of a peer that has said that it is starved (L20). A starved member that has died can put a view off by up to 360 ms more.

**Test.** `StarvedMemberTest.aJoinerThatOutranksTheRootDoesNotLeaveItOut`, which now passes 16 draws of 16.
