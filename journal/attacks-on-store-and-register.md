# Attacks on the store, the register and gaps

A review by a model that had written none of them. The first three faults were known, and the fourth came from reading. Each test fails without its mend.

| fault | the mend | test |
| --- | --- | --- |
| A member names a device that is cut off as having left, and nobody hears a `gap`. | The leaver signs its incarnation and its last view (V10). | `FalseLeaveTest` |
| A radio writes "mined" over "open", and is lost and revoked. A convoy comes back, and the road is "open" everywhere. | Whoever drops a revoked value signs a clearing with its time (X1). | `RevokedAuthorTest` |
| A disk hangs, and a put and the sends behind it are never answered. | One queue holds them all, each with its deadline. | `HungDiskTest` |
| A device leaves and joins again. A member withholds the new join, and once the device is lost lists it with its first serial number. The old leave then covers the sighting, and the device is forgotten. | No listing lowers a sighting (G6). | `RegisterTest.norByListingIt…` |

## False leaves

| option | verdict |
| --- | --- |
| Believe only a leaver that is heard at first hand | It costs no bytes, but each `pub` would raise a gap at all but its neighbours. |
| A tag under the view's key | Every member can make it. |
| Reveal the preimage of a hash that the roster holds | It lengthens every roster, and does not bind the leaver's last view. |
| A signature | Chosen. It adds 81 bytes for each leaver to its farewell, the answers above it and each install, and nothing to any other view. It replaces the flag for a leave from a later view. |

Signatures are checked only at an install, so false ones cost little, and can only add a gap. Three real nodes made 45 overlapping visits to a group of three, in 50 views, and raised no gap.
The lab's trials on thin links were not run for this change.

## A revoked author

| option | verdict |
| --- | --- |
| Keep its values | A thief's lies would stay, and it could backdate more. |
| Each node remembers the stamp, and takes nothing lower | Members that were away would keep the old value, and newcomers would get it. |
| Only the node that is handed the revocation signs clearings | What the device wrote on another side would still be undone. |
| Every holder signs a clearing | Chosen. It is an ordinary record, so the exchange and the disk are unchanged. |

The price is that a revocation no longer brings back what a thief has overwritten. No node can tell that from an honest device's last word, and an empty key misleads less than a stale one.
A clearing one microsecond later would tie with a will that has replaced the value, so it has the same time.

## A hung disk

A put that the store's thread has begun cannot be called `refused`, so it ends `unknown`. One that it has not begun is cancelled.
Answering frees the client's allowance while the job is still queued, so an overdue disk is given no more requests.

On a real node whose `fsync` was made to block for 7 s, a send with a hold of 1 s was refused after 1.0 s. Two puts were answered after 5.0 s, and a send with the default hold was then `stable`.
Afterwards the other node had the `unknown` value, and not the `refused` one.

## What held

- On real nodes `pub` confirmed all of 600,000 lines, and all of 200,001 across a 7 s pause of its node. A wrong guess was that its count of open sends would overflow at 65,535: the library's window stops it first.
- By reading alone: a registration cannot be moved to another group or credential; a stamp far ahead freezes only its own key, until the revocation; a replayed live record keeps its author and stamp;
  and visitors do not count towards `pub`'s status.

The bridge was only read. Torn and full disks under the register were not tried. What is left is in [the defects](../docs/defects.md).
