# Withholding replaced values

**The problem.** A value that another device has replaced must stay, or a thief's put destroys it. But a later member must not read it ([B2400](bugs/B2400-replaced-value-reaches-later-members.md)).

| option | verdict, by reasoning |
| --- | --- |
| Leave such records out of replies | Fingerprints then differ for good, so every offer costs a full comparison. A later member could not tell that anything lay beneath, and would invent conflicts where an ancestry is short. |
| A fingerprint for each neighbour | It needs an index by time of joining, and both ends to agree on that time. |
| **Send the signed hash in place of the payload,** under the same fingerprint | Chosen. Signatures already cover only the hash, for expiry, so every stored record can be withheld as it is. |
| Withhold it from all who lack it | It needs no times. But a member that was only away could then not undo a thief's put by itself. |

**Who is earlier.** The giver must have known of the join before the value was *put*. The time of the replacement would be kinder, but the first replacement may have been deleted since, and a later one would err towards giving.
The value's age is the greater of what its holders counted and what its stamp says, so one wrong clock errs towards withholding.

**The first plan took a withheld record whenever it came.** Replies go by position, so it often comes before what replaced it. Telling it as unknown would clear keys during each catch-up, and ignoring it could take a key back to an older value.
Sending its replacements along with it can overflow a reply. So it is turned away, and fetched by a second comparison. That also keeps a liar from hiding a key's value behind a copy with the right fingerprint.

**The cost.** A reply reads all the records of each key that it gives to a later member, once. A newcomer compares again if keys have several writers, and is spared the replaced payloads.
`ae18ae94` cannot read a withheld record, so a store that holds one is not for an earlier build.

**What is left.** The hash has no salt, so a later member can test a guess at a short secret; a salt needs a new signed form. A member that has not heard of the replacement gives the value as the latest.
An earlier member that was given the hash by a later one keeps just that, until a revocation.
