# B732: a device with an emptied disk and no client fetches nothing (open)

**How it showed.** A device that belonged started on an empty state directory, beside a member that held a message for it. The message expired unfetched (P57, P70). This is B428 by another path.

**Cause.** `BulkLinks` heeds an offer to an outsider only if the device itself remembers that it belongs, and it learns the register only by joining.

**Why it is open.** No fix has been tried.

**Test.** `OpenOutsiderBugsTest.soDoesOneWhoseDiskWasEmptied`, which is expected to fail.

**Found by** a tester of the fixes, a model.
