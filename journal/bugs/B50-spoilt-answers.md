# B50: a member stalls every change of view, and the logs name honest nodes

**How it showed.** A member's answer lists a name twice, a revoked name or a message that it never serves. In a test at 823493d no view came in 300 s, and the logs named an honest joiner and at times the root.

**Cause.** The parent accepts the answer. The fault is found only at the root, where the branch is no longer known, and the root calls the same children again.

**Fix.** The root disputes the names on which an attempt has failed, and in the next, whoever bears one signs its entry (V20). A parent that gets no such voucher from a child names it, and goes on without it.
A tail that is never served is counted against the child that owes it. In six ways of lying, with the thief one or two hops from the root, the others then have a view, their sends are `stable`, and only the thief is named. A forged later run can no longer have a member barred as its twin.
*Cost:* a byte in each call and answer (wire version 5), and about 250 more for each run in dispute, as when honest twins meet. An honest child that cannot send its tail in two flushes in a row is left out for 4 s, and named.

**Still open.** A liar that picks a new name each time is never asked for a voucher; the root then names the branch. To have everyone sign would cure that, but is 75 kB into the root of 300, which takes a 64 kbit/s uplink longer than a roll call may last, and honest twins would set it off.
A listed joiner that does not exist, or a member that never acknowledges, looks just like the slow members of [B28](B28-thin-root.md), and to leave those out would split honest groups. The children of a thief stay with it: only a timeout could free them, and honest members would then leave each other.

A tester then had a thief's honest parent convicted, by a voucher with the parent's incarnation or by 63 of its own, and an honest member named by listing it at the fifth failure. A voucher is now found by a hash of its whole entry, an answer may have two for a name, and only a child by which all five lies came is named.

The fix at first kept each branch's list of members until the view had settled, outside the ration of O9. `GrantedHeapTest` ran out of memory on that, and the lists now go with the attempt.

Another showed that the first of those tests passed only by its seed: a thief could list its own name twice, with true vouchers, for ever. Its parent now convicts it at the third time, and the test runs under ten seeds. A thief that lists five members of one other branch in turn still has that branch named beside its own.

**Test.** `SpoilerTest`, of which the cases of a new lie each time and of a joiner that is not there are expected to fail. The saboteur of `UnlistedTest` now tells a new lie each time, since its old one is found out.

**Found by** review.

**A member that never acknowledges is now named.** The search for a bottleneck ended at it, since each member names itself. Its parent now names their link if no finding comes and nothing more is acknowledged (O18, `StallerTest`).
It can still give a false finding first, and is not put out.
