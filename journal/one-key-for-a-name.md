# One key for a name, revoked for ever

**The problem.** A name could be given to a new key, with or without a revocation, and a generation had to say which device was meant. Copies of an authority, and deputies, cannot agree on numbers.
So revocations were too narrow ([B521](bugs/B521-rollback-revokes-too-little.md)), devices were deaf ([B1261](bugs/B1261-lower-generation-is-deaf.md)) or kept out ([B135](bugs/B135-one-generation-twice.md)), and a deputy's end voided honest data ([B432](bugs/B432-reissued-device-is-owed-nothing.md), [B1021](bugs/B1021-next-deputy-spares-a-lost-device.md)).
A new key also had to open the old one's store, so the authority could too ([B1260](bugs/B1260-authority-opens-every-store.md)). [A clock](restored-authorities.md) and [inherited secrets](stores-and-new-keys.md) had each mended some cases.

| option | verdict |
| --- | --- |
| A random id for each device, in place of name and generation. | It touches 388 lines in 74 files, and people would still see two devices under one name. |
| Give a name one key, and revoke it for ever. | Chosen. A replacement needs a new name. |
| Let a deputy revoke for ever too. | A stolen deputy could then shut out the devices that were kept at its end. It voided its whole warrant instead, until that [proved to leak](deputies-revoke-for-ever.md). |
| Let a kept device go on under its old credential. | A view names a member without its key, so it could not tell that credential from a thief's of the same generation. |
| Refuse a second deputy for a name. | No deputy would ever be outranked, but a handover would need a trip to each device. |

Only the chosen one was built.

**The authority.** The ledger has each name's key. An earlier ledger learns it from `issued`, or from the device's credential. It takes no credential of a block before its own, which may have been revoked.
`ca issue` writes a new key under a draft's name before the ledger has it, since a failure would otherwise use the name up.

**A revocation** is of generation 999,999,999, in the old format. A deputy's end may be followed by digests of the keys that it spares, and a node then needs no later credential to let their records stand.

**Two keys** still come from earlier versions, and from two copies that each enrol a name. A node that knows both refuses the lower at the handshake, whether or not the higher is running.
A preloaded credential counts only once it has been used, or if the generations are equal: an earlier version may have issued a key that never reached a device.

**Cost.** To take a group from a device now takes a new name. Unused names end with their deputy. Of two keys of one generation, the wrong one wins half of the time, where a node used to take the one that had more of its groups.

**Wrong guesses.** Entitlement was expected to need the most work for one key under two generations. Members in a view were handled already. What was left was a device outside the view, one that is known only by a sighting, and a leave under the credential with fewer groups.
`--keep` first took one value, and so `--keep ana ben` would have revoked ben for ever.

**What is left.** A copy cannot know what another has revoked ([B821](bugs/B821-replacement-born-revoked.md)), nor the authority what a deputy has.
