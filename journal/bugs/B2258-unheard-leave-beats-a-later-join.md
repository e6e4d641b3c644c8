# B2258: an unheard leave beats a later join after two lost disks

**Open.** Found by reading [what the design left](../every-start-a-restore.md#what-is-left).

**How it shows.** A device leaves where nobody hears it, loses that disk, and joins again from an empty one. After a reboot the disk with the leave is restored. The members then no longer miss the device, though its last request was to join.

**Cause.** The join was numbered without knowing of the leave. After a reboot nothing proves which is older, so the higher number stands (G8).

**Test.** `UnheardLeaveTest.theLaterJoinStandsWhenTheDiskWithTheLeaveIsRestored` is expected to fail. It passes without the restore.
