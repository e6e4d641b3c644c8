# B844: a root that kept dying kept its group from having any view

**Found by** a trace of the test of [B545](B545-starved-root.md).

**How it showed.** The best-ranked member restarted every 4 s, and the next best was starved. Their group had no view for 28 s.

**Cause.** A root gives up its roll call when a better root *from its view* greets it (T9). That went by name, so each new run counted, and drew the tree away from a call that all had answered.

**Fix.** It goes by the run. That showed a case of [B62](B62-left-out.md): members that had let go of their parent by rank answered the joiner before that parent could follow them. They now wait for it (T4).
*Cost:* such an answer can come a quarter of a second and two round trips later.

**Test.** `StarvedMemberTest.itsGroupsSoonCatchUp` fails without the first, and `itIsSentAsMuchAsItCanTakeInATurn` without the second.
