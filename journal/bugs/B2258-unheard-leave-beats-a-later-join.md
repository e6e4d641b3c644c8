# B2258: an unheard leave beats a later join after two lost disks

Found by reading [what the design left](../every-start-a-restore.md#what-is-left).

**How it shows.** A device leaves where nobody hears it, loses that disk, and joins again from an empty one. After a reboot the disk with the leave is restored. The members then no longer miss the device, though its last request was to join.

**Cause.** The join was numbered without knowing of the leave. After a reboot nothing proves which is older, so the higher number stands (G8).

**Why no design can mend it, if no member heard the run that left.** Swap the order: the device joins from the empty disk, the first disk is restored, and it then leaves unheard and is rebooted. The leave is signed from the same disk, with the same number, and the members hold the same join. Only the time between the two differs, and the reboot has hidden that.
So any rule is wrong in one of the two. A leave with the lowest number that will do would mend this order. But it would undo every leave from a restored disk that reaches the group through a stale member (B791), which takes one lost disk and not two.

**What that does not prove.** It was first taken for the whole bug. But a restore begins a new run, and in the test the leave is made in a run that the members had seen before the join.
A leave that named its run would differ in the two orders, and a member that remembered the order of those runs could tell which is older. Only two copies that run at once would defeat that.

**Fix.** A leave names its run already. Each member now notes, on disk, the order of the last eight runs in which its views listed a device as one that belongs (`ListedRuns`). A leave from an earlier run than the latest is answered with a sighting of a higher number, which spreads as any other does.
So the order of registrations stays the same at every node, and nothing changes on the wire. The device is missed as `unconfirmed`. If two copies did run at once, the one that left ends that by answering the challenge (G9).

**A wrong guess.** The first form left it to the sighting to spread. But a neighbour that has shared the recent views is taken to share the sightings, although it may have seen only the later run.

**Cost.** Each member writes a line for each device's restart, and keeps about 100 bytes for each device of a group.

**Test.** `UnheardLeaveTest`. Its first case was expected to fail before. The second fails without the record on disk, and the third without the passing on.
