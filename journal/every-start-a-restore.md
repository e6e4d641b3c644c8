# Every start may be a restore

**The problem.** A node took what an earlier run had written as proof that nothing had happened since. Three things rested on that: that a will had not been discarded ([B740](bugs/B740-restored-disk-fires-a-will.md)),
that a device had been in no other view ([B705](bugs/B705-talk-apart-on-a-full-disk.md)), and that a leave was its last word ([B791](bugs/B791-old-disk-two-turns-behind.md)).
Five detectors told a restore from a restart: the store's inode and time of birth, a file that was named after the store's clock, the register's time of birth, a torn last line, and a tag in the serial numbers. A snapshot passes the first four, and the tag remembers one leave.

**The invariant.** The disk can show that something happened. Only the present run, or another member, can show that nothing did. All five detectors are gone.

| what | now | cost |
| --- | --- | --- |
| An earlier run's will | It waits for a member, if any other device belongs (X9). | A node that restarts alone keeps its wills from its own clients until the heal. |
| A membership's end | It is kept in memory only (V24). | The first return after a restart is a gap. |
| A resignation | It names its run and that run's last join with a view (V25, [B1231](bugs/B1231-talk-apart-and-resign.md)). | One or two bytes in a leave. A resignation after a restart is a gap. |
| An earlier run's leave or join | It outbids only what is proved to be older, and otherwise the node says so (G8). | After a reboot, a leave from an emptied disk may have to be repeated. |

No join and no frame of a view change has grown.

## Ordering an earlier run's request

A node starts with a leave, and is shown a join with a higher number. Either its disk had been emptied before the leave, or it is a snapshot from before the join.

| option | verdict |
| --- | --- |
| Always yield, and say so | Simplest, but it undoes a leave from an emptied disk at a mere restart of the process, which had been reported as a bug and mended. |
| Each join lists the leaves that it follows | It grows without bound, and says nothing where neither knew of the other. |
| Each request bears the wall clock's time | It covers reboots, but a slow clock then ends a belonging without a word. |
| Each join bears the machine's boot and uptime | A proof, but only if the join is from this boot too, and it adds 12 bytes to each. |
| The member says how long it has held the join, and the node knows its request's age from the uptime | Chosen. It is a proof, costs a few bytes in one answer, and needs only the request to be from this boot. |

Two things were needed for the proof to be sound. A device that joins, and is shown a join that its disk had lost, signs once more: otherwise the old join would stand for the new wish, and pass for older than the leave between them.
And a leave that wins by proof takes the lowest number that will do, so that it loses to any later join that this member lacks.

## What a leave carries

The first idea was the membership's end, as in a join. But a device mostly resigns while it is still in a view, before that end exists. The number of its join is known by then, and a member that saw that join end calmly needs no more.
Joins are compared by order and not for equality, since a device can resign just before the first view of its next join.

## A wrong guess

The note that a passing client may come back also vouches for the past, so every visit after a restart was given a `rejoin` gap. That brought [B990](bugs/B990-visitor-gets-a-rejoin-gap.md) back, in which a visitor's first join gets one, and was taken out again.
So a visitor that gives no position gets no such gap if the disk has lost its earlier visit. That now includes a disk that was full then, which the torn line used to show.

## What is left

The node now [says so](an-earlier-runs-word.md) in most of these cases.

- A will fires if the first member that the node meets never heard of its discarding, or if the old disk knows of no other device and meets none in 10 s.
- A disk from before a device's first join, like an empty one, makes a first join. A device that no member had seen brings no gap by resigning.
- A leave that nobody heard still spreads by its number, even if the device has since joined from another disk that lacked it.

The last needs two losses of a disk, and looks like a device that left and was then switched off.
