# B150: a node's own revocation outran the others that it held

**How it showed.** A node that was cut off was handed another device's revocation and then its own. After the heal its peer had only the second, in 4 runs of 14, and the other device stayed in the group.

**Cause.** The first was only in the digest of a new stream, and needed a round trip. Its own went at once as news, and the peer hung up (R2).

**Fix.** While a digest is unsettled, a revoked node announces news by a further digest, so that all comes in one answer. In an answer of several pages its own comes last. The cost: a round trip, in that case alone.

**Test.** `OwnRevocationTest.itsOwnDoesNotOutrunTheOthersThatItHolds`.

**Found by** a tester.
