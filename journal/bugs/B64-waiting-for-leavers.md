# B64: searches and roll calls waited for members that had left or could not come

**How it showed.** When a root left with others of its site at 560 ms, the next view took 7.1 s. A root with all its members idled for 0.8 s. Of twenty leaves 20 ms apart, sixteen ended unconfirmed once their nodes stopped.

**Cause.** Orphans probed the leavers' nodes, which still answer, and attached to each in turn. A sweep gave each further member of a silent site a whole round trip. A leaver did not pass on whom it knew to have left, and did not ask again when the other's node had restarted.
Also, a member waits for a guest (T9) that hangs from the root already, if the guest's greeting is lost.

**Fix.** After a leave, a search greets its far targets as it probes them, so that all leavers say that they are absent in one round trip. A silent site is waited for twice at most. `Gone` names the other leavers that its sender knows of, and is sent again after a restart.
*Cost:* a greeting for each far target of such a search, and a set of places in `Gone` (wire version 3).

The call now carries the set of members that the root has a sound way to, and nobody else waits for one of those as a guest. If the root was wrong, that guest is a latecomer, and the root calls again (V5).
*Cost:* about a dozen bytes in `Call` (wire version 6), and more if the set is scattered.

**Test.** `ManyLeavesTest`, `SweepTest` and `AbsentGuestTest`. On the simulator the 7.1 s became 3.1 s.

**Found by** review.
