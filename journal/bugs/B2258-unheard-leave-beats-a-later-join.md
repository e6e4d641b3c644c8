# B2258: an unheard leave beats a later join after two lost disks

**Open.** Found by reading [what the design left](../every-start-a-restore.md#what-is-left).

**How it shows.** A device leaves where nobody hears it, loses that disk, and joins again from an empty one. After a reboot the disk with the leave is restored. The members then no longer miss the device, though its last request was to join.

**Cause.** The join was numbered without knowing of the leave. After a reboot nothing proves which is older, so the higher number stands (G8).

**Why no design can mend it, if no member heard the run that left.** Swap the order: the device joins from the empty disk, the first disk is restored, and it then leaves unheard and is rebooted. The leave is signed from the same disk, with the same number, and the members hold the same join. Only the time between the two differs, and the reboot has hidden that.
So any rule is wrong in one of the two. A leave with the lowest number that will do would mend this order. But it would undo every leave from a restored disk that reaches the group through a stale member (B791), which takes one lost disk and not two.

**What that does not prove.** It was first taken for the whole bug. But a restore begins a new run, and in the test the leave is made in a run that the members had seen before the join.
A leave that named its run would differ in the two orders, and a member that remembered the order of those runs could tell which is older. Only two copies that run at once would defeat that.

**Tried, and undone.** Each member noted on disk the order of the runs that its views listed as belonging, and answered a leave of an earlier run with a higher sighting. That passed, also after the witness's restart and at a member that had seen only the later run (d272872a).
A model tester then showed that a mere visit from an old or emptied disk undid a confirmed leave, since a visitor is listed with whatever join it holds. That takes one lost disk, where this bug takes two. `VisitAfterLeaveTest` now guards against it.
Counting a run only once a new join arrives from it failed the first case: an empty disk signs the very bytes of the first join.

**What is left to try.** A listing could say whether its run has itself asked to join. That takes a bit in each member's entry.

**Test.** `UnheardLeaveTest.theLaterJoinStandsWhenTheDiskWithTheLeaveIsRestored` is expected to fail. It passes without the restore.
