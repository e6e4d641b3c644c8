# B437: the value under a revoked one was destroyed

**How it showed.** A thief overwrote a value, and the revocation left the key empty.

**Cause.** A node kept only the latest value of a key.

**Fix.** The author keeps its overwritten value, and puts it into the clearing's payload. The event says `revoked`.

It cannot simply stand again. "Road open", then "mined" from a radio that is stolen a week later, is the same history to every node as "closed" and then a thief's "open". An earlier tester's script demands that the first does not return.

It costs up to two notes when a key changes its author, and an author's disk keeps up to 64 MiB of replaced payloads. Keeping them at every member would spare the value if its author never returns, which is still open, but would leave cleared secrets on every disk.

**Test.** `RevokedAuthorTest.whatAThiefOverwroteIsToldToEveryMemberWithItsClearing`. `OpenStoreBugsTest` has the absent author and the value's own return, which are expected to fail.

**Found by.** A model that read the documents against the promises.
