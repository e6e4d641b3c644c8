# B202: a will lost to a value from before its client died

**How it showed.** A PLC had 230 readings waiting, or its bridge was paused. `open` was acknowledged elsewhere, and the PLC died 3 s later. Its will, `shut`, was undone.

**Cause.** Since [B185](B185-dated-when-read.md) a will that fell due unseen was dated by its client's last packet.

**Fix.** The bridge asks the kernel whether the connection still stands, and if not, when its last segment came. That dates a close exactly. It costs one more system call at each look.
A reset bears no date, so one that comes while the bridge is paused still counts from the segment before it. That is listed under B185.

**Test.** `ArrivalsTest.aWillIsDatedByTheEndOfItsConnection`. In both first cases `shut` is now retained.

**Found by.** Review.
