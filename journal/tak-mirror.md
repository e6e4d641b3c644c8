# TAK's map as a mirror of the store

**The problem.** The server kept a second store. It stamped a change when that was saved, guessed whether it was still the latest, and let the last event that it showed win. Seven scripts showed maps that were wrong or differed (B2360 to B2364).

**The rule.** Each marker is the value of its key with the highest stamp, and only the store orders changes.

| question | chosen | rejected, without being built |
| --- | --- | --- |
| How does a change that waited keep its place? | `put` takes `date_ms`, on the node's clock. | An age, which was the first plan. A request can lie unread in the socket of a frozen node, and its age would stand still meanwhile. |
| What of changes that are closer than the clocks are exact? | `put` also names the stamp that its maker saw, and beats it. Dates are rounded up by 20 ms, so a change beats whatever was saved before it was made. | Dates alone. Uptime comes in steps of 10 ms, so a client's second change could lose to its first. |
| What if the dated put has already lost? | It is stored beneath the winner, as it would have been at the time. | A refusal, which every program would have to handle, and which a node in a split cannot give anyway. |
| Which of a marker's waiting changes are put? | The latest. The others stay on disk until it is saved, so that after a kill it can still name their stamps. | All, in order. A large change that the store refuses would hold up the deletion behind it. |
| When does a sender get its own change back? | Once anybody else has written that uid. | Always, which doubles a feed's traffic. Or only if the rival is unread, which TCP does not show. |
| What does the server do when its node has lost changes? | It undoes them once the node has caught up. | At the snapshot's end, which would delete the whole map from every phone while an empty node refills. Or putting them again, which is a second store once more. |
| How does a client that was away learn of a deletion? | The deletion is stored for as long as the marker would have lasted. On a map that is half full it is a bare clearing, so that deleting frees room. | A deletion for every expired key. That would force markers that have merely gone stale off their authors' phones. |
| And of a briefer marker that has since expired? | A clearing under a second key, `tak-replaced/UID`, which lasts as long as the replaced marker would have. | A longer expiry for the brief marker, whose readers could then not tell when it ends. |

**What it does not cover.** A change is dated when the server reads it, since clients' clocks cannot be trusted. So one that waits in the network, or at a server that is itself paused, counts from later.

**A wrong guess.** A window for positions that halved only at refusals let a gateway on 128 kbit/s fill the group's own window, and its positions came up to 7.5 s late. It now also shrinks while outcomes are late, and grows only while it holds positions back.
