# A revoked key stays revoked

**The problem.** Earlier versions revoked a name up to a generation, and then [forgot that](bugs/B2320-revoked-key-is-signed-again.md) when they gave it to a deputy. 07192c7e kept a file `losses`, which the upgrade notes let users delete. 7f75c2a6 kept nothing, and no version tells the authority what a deputy has revoked.

| option | verdict |
| --- | --- |
| Read `losses`, and refuse what it covers. | Needed, but it mends only one of those four cases. |
| Refuse every credential that an earlier appointment may hide a revocation of. | Safe, but each honest device of such a deputy would need a visit before the first `apply`. |
| Sign such a key only within its own block of generations. | Chosen. Revocations void whole blocks, so whatever voided the old credential voids the new one, known or not. |

**The rules.** A key that the ledger, `issued` or `losses` shows to be revoked is never signed, under any name. A key that may be is marked `unsure`: it stays in its block, gives way to a replacement's credential, and leaves the block only when the operator gives `--keep` that very credential.

**An authority that has done it already** is found if `issued` has the key's void credential. If only `losses` is left, the tools print the key's fingerprint to compare with the true device's. If that was deleted too, the authority's files cannot show it, and `ca announce` of the old revocation is the only check: it names a device that is in with a later credential.

**One question.** `Revoked` says how far a name is void, for the ledger, the node and the fleet. The fleet has no credential to ask about, and had two guesses of its own. It now calls a device revoked only if every credential that it could have is void. So one that an earlier version's deputy revoked shows as silent, which hides nothing.

**A wrong guess.** The same key under a new name was thought to be harmless. `ca request --same-key` makes that easy, and the thief can use the new credential, which is public.
