# A device that loses a group

**The problem.** A roster's edit gives a device a credential without one of its groups. It could then [neither leave that group nor hand over](bugs/B2324-lost-grant-strands.md) the kept messages that only it held.

| option | verdict |
| --- | --- |
| `install` refuses until the device has left and handed over. | It cannot find a node whose state and socket are given by flags, and files are also copied by hand. A device that is cut off could not be updated at all. |
| Members take a leave that is signed under the narrower credential. | It reaches only direct peers, since the device cannot visit, and it hands over nothing. |
| The node goes on under the earlier credential until it has finished. | The usual edit also adds a group or moves the device, which would have to wait for a second restart. |
| The node holds both, and shows both. | Chosen, and the only one built. The earlier credential is valid anyway, so no device gains anything. |

**The invariant.** Whatever a device has begun under a credential, it can finish until that credential is revoked. Its clients cannot join or visit the group, unless they have just resigned from it.

**What the first form leaked.** A second model tester found that such a visit could hear and speak without end, and that `log` showed what was kept for the device afterwards. `Switchboard.barTo` now stops every send and every reading but receipts, and the visit is told no message. Until it leaves, the node still fetches what is kept for it, as does every device that belongs and is outside the view (H10). That was listed as a defect, with the claim that it signs for what it cannot read.
It signs only in a view, so only while it hands over. In two tries, at 60 and 600 ms, the visit ended first and the author still had it as waiting. A receipt would be true even then: the disk has the message, and a client reads it if the group is granted again. So the row is gone, and the manual says what happens.

**Where the credential comes from.** The node notes each that it runs with in its state directory, and `install` notes the one that it replaces. `peers` often has it too, which serves devices that were stranded before this.

**What changed in the protocol.** A member's entry is now proved by any later credential of the same run, and not only by one of the same block, since a deputy's name is issued again beyond the warrant. A revocation can then void the entry and leave the link valid. So a peer that learns of it forgets the earlier credential, and resets the link.

**Not done.** The node does not leave by itself: a grant that was dropped by mistake would cost the messages that are owed meanwhile. And once the earlier credential is revoked, as at a deputy's end, what is still on no other disk stays there.
