# B437: the value under a revoked one was destroyed

**How it showed.** A thief overwrote a value, and the revocation left the key empty.

**Cause.** A node kept only the latest value of a key.

**Fix.** Every member [keeps each device's value](../a-value-for-each-writer.md), and tells the one beneath as the clearing's payload. The event says `revoked`.

It cannot simply stand again. "Road open", then "mined" from a radio that is stolen a week later, is the same history to every node as "closed" and then a thief's "open". An earlier tester's script demands that the first does not return.

At first only the author kept it, to leave no cleared secret on other disks. The value was then lost if its author never returned.

**Test.** `RevokedAuthorTest.whatAThiefOverwroteIsToldToEveryMemberWithItsClearing`. `aValueUnderARevokedOneOutlivesItsAuthorAndReachesANewcomer` has the absent author.

**Found by.** A model that read the documents against the promises.
