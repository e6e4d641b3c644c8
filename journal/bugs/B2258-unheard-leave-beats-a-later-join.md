# B2258: an unheard leave beats a later join after two lost disks

**A limit.** Found by reading [what the design left](../every-start-a-restore.md#what-is-left).

**How it shows.** A device leaves where nobody hears it, loses that disk, and joins again from an empty one. After a reboot the disk with the leave is restored. The members then no longer miss the device, though its last request was to join.

**Cause.** The join was numbered without knowing of the leave. After a reboot nothing proves which is older, so the higher number stands (G8).

**Why no design can mend it.** Swap the order: the device joins from the empty disk, the first disk is restored, and it then leaves unheard and is rebooted. The leave is signed from the same disk, with the same number, and the members hold the same join. Only the time between the two differs, and the reboot has hidden that.
So any rule is wrong in one of the two. A leave with the lowest number that will do would mend this order. But it would undo every leave from a restored disk that reaches the group through a stale member (B791), which takes one lost disk and not two.

**Test.** `UnheardLeaveTest.theLaterJoinStandsWhenTheDiskWithTheLeaveIsRestored` is expected to fail. It passes without the restore.
