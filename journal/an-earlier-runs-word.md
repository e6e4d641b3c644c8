# What rests on an earlier run says so

**The problem.** [Every start may be a restore](every-start-a-restore.md) left three cases in which a node must act although nobody in reach can check its disk. It then acted as if it knew.
It fired a will that had been discarded (B1492), gave a returning client no gap (B1491), and let a leave give way with only a line in the log (B1490). All three were found by reading.

**Since then** [B1491 has been mended](bugs/B1491-no-gap-after-a-lost-disk.md), and what follows of it is history.

**The invariant.** Where an answer rests only on what an earlier run left, the answer itself says so.

| answer | the two cases that look alike | what it says |
| --- | --- | --- |
| An inherited will | A crash while the claim stood, and a snapshot from before a discard that no member in reach has heard of | `presumed`, under the record's signature or the envelope's seal |
| A join without a position | A new program, and one whose earlier visit the disk has lost | nothing, since a first join brings no gap. This is a limit, and the manual promises the gap only with a position. |
| A leave that meets a higher join after a reboot | An emptied disk, and a snapshot from before that join | `overruled` in every status, until the next request |

No other message has grown. A presumed will without a key takes one more byte.

## What was not chosen

| option | why not |
| --- | --- |
| Fire a will only once every device that belongs has been heard | One device that is switched off would silence all wills, and a discard that nobody heard is lost all the same. |
| Mark it only while some device is missing | The same unheard discard makes the unmarked will false. |
| Withdraw the will when the discard arrives | It has been heard by then, and the value that it replaced is gone. |
| Give every visitor `rejoin` after a restart | It says "you were away", which is false of a new program (B990). |
| Let members remember visits | A visit that was made alone has no witness. |
| A gap `restart` for every join without a position, if the device has run before | Built, and it worked on old and emptied disks of real nodes. It was taken out, since it also came at a program's first join on any restarted node. |
| Name the disk in each registration | It shows that two disks differ, and not which came first. |

## What it costs

At first a member counted for how long it had held a join only within its own run, so a leave was also overruled once the members had restarted. That was seen on three real nodes. `HeldTimes` now keeps the time on disk, beside the fingerprint of the registration that it dates. The time for which a member's machine was off still does not count.
MQTT 3.1.1 has no place for the will's mark.

**Tests.** `UnheardWillTest.onlyAnEarlierRunsWillsArePresumed`, `StoreIT.aWillFiresHoweverItsOwnerEnds`, and `OutlastingTest.aLeaveThatARebootHasLeftUndatedGivesWayAndSaysSo`.
