# A deputy revokes for ever

**The problem.** A deputy's revocation stopped at the end of its warrant. So it missed what a later deputy signed for the name, and what an earlier version had issued beyond the warrant (B1470).
And the authority, which does not know what a deputy has revoked, gave a lost key a valid credential again if its operator kept that name at the deputy's end (B1471). Both were found by reading.

| option | verdict |
| --- | --- |
| `--keep` demands the deputy's ledger. | A stolen or broken deputy has none to show, and a copy's may be old. |
| The revocation holds until the deputy's end, and `announce` refuses an end that contradicts it. | The two can be announced on different sides of a split, and the thief is then back at the heal. A node would also have to give a revocation up. |
| The revocation holds for ever, whenever it is signed. | An ended deputy could shut out the kept devices at any node. |
| It holds for ever, and a node that knows of the end takes it from no operator. | Chosen. Only this one was built. |

**The invariant.** A revocation that any node has taken is never undone. `Revocations` owns it. The end is judged only where a statement enters, so nodes still converge on one list.

**Cost.** An honest revocation from across a split looks like a thief's late one, so one of them must be misjudged. We shut out a good device rather than let in a lost one ([B1600](bugs/B1600-ended-deputy-revokes.md)).
An earlier version's narrow revocation names no key, and must go on leaving room for its replacement. Its operator has to revoke that name again.

**Ending a deputy without a list.** The authority had signed within the warrant only so that the deputy could revoke that too. It now signs beyond, as earlier versions did, so the ledger shows what was issued since the appointment, and `revoke --deputy` alone keeps just those.
It still asks about a name that a later deputy has. To spare that name would keep a lost device owed ([B1021](bugs/B1021-next-deputy-spares-a-lost-device.md)), and to revoke it would shut out, for ever, a device that the later deputy has issued.
