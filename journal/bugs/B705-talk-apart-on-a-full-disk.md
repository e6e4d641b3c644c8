# B705: devices that talked apart on full disks come back without a gap

**Closed since.** No end outlasts a run, so nothing is torn any more. See [Every start may be a restore](../every-start-a-restore.md). `UnheardTest.norDoesOneWhoseDiskTookNoWritesMeanwhile` passes. The rest was written while it was open.

**How it showed.** Two devices left, talked apart while their disks took no writes, restarted and joined. The listener got no gap.

**Cause.** Their disks still held the end that the listener had seen, and V24 takes that as proof.

**Fix.** A node that fails to write its register takes the last newline off the file, which a full disk allows. A later run trusts no end in a file that is torn, damaged or still read-only. It tears the file before each rewrite too, since a sync that hangs there keeps all later records out. *Cost:* one needless gap after such a restart.

**What stays open.** A disk that was read-only, and works again at the next start, is, byte for byte, that of a device that was silent. To hold the join would take a node with a failed disk out of its groups. To raise a gap after every restart would break the promise that a calm leave and return cause none.

**Test.** `RecordLogTest.aLogThatCouldNotBeWrittenToVouchesForNoEndOfAMembership`, and the two after it. `UnheardTest.norDoesOneWhoseDiskTookNoWritesMeanwhile` has the read-only disk, and is expected to fail.

**Found by** a tester of the fixes, a model.
