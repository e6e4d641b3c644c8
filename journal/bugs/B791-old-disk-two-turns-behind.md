# B791: an old disk cannot order its leave against a join that followed another leave

**Closed since.** An earlier run's request outbids only what a member has provably held for longer, and the tags are gone. See [Every start may be a restore](../every-start-a-restore.md). Both open cases pass in `OutlastingTest`. The rest was written while it was open.

**Found by** the model that mended B492 and B695, by reading.

**How it showed.** In a simulation only. A backup with a leave that nobody had noted is put back after a join, a leave and a join, and repeats its leave. The other way round, a leave from an old disk that only a stale member has noted gives way to a join that the disk had lost.

**Cause.** A join shows only the last leave before it (G8). In both cases the node starts with a leave, and is shown a join with another tag.

**Fix, for the first case.** The register now knows a copy by its time of birth ([B1232](B1232-backup-vouches-for-silence.md)), and a copy's leave stands by its number alone. That was the worse case, since nobody missed the device or kept anything for it.
*Cost:* a leave from an old or emptied disk can lose to a join that the disk had lost, if the disk is copied before it has met a member that holds that join. The device is then named as missing until it leaves again.

**Why the rest is open.** A snapshot has the same time of birth. For that, and for the second case, outbidding such a join is the first error, and yielding is the second. A tag for every earlier leave does not fit a serial number's 27 bits, and earlier builds refuse a longer registration.
A member could say for how long it has known the join (G15). That would settle only the second case, and only within one boot, so it was not built.
Since B695 the first error also applies to a noted leave, if that came from an empty disk.

**Test.** `OutlastingTest.norDoesOneThatIsKnownForACopy` and `aCopyStillSpreadsALeaveThatNoJoinHasFollowed`. For what is open, `aDiskThatIsPutBackDoesNotRepeatTheFirstOfTwoLeaves` and `soDoesOneFromADiskThatHasLostALeaveAndAJoin`, which are expected to fail.
