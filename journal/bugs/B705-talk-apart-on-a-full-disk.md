# B705: devices that talked apart on full disks come back without a gap (open)

**How it showed.** Two devices left, talked apart while their disks took no writes, restarted and joined. The listener got no gap.

**Cause.** Their disks still held the end that the listener had seen, and V24 takes that as proof.

**Why it is open.** Such a disk looks like that of a device that was silent. A fix must either hold a join until the disk has taken it, or raise a gap after every restart. Neither was tried.

**Test.** `UnheardTest.norDoesOneWhoseDiskTookNoWritesMeanwhile`, which is expected to fail.

**Found by** a tester of the fixes, a model.
