# B116: a flood of claims keeps groups from meeting

**How it showed.** A device granted only another group sent each of two members 1,000 claims a second. They passed them on to their hubs, and the group had not met after 10 s.

**Cause.** Since B37 a hub passes on only so many claims to other sites. The links that they came by take turns ([B112](B112-dropped-claims.md)), but here the false and the true come by the same link.

**Fix.** None yet. The limit stays, since without it such a flood stopped a group and held revocations back. A claim would have to name the peer that first brought it, which changes the wire.

**Test.** `ManyClaimsTest.notEvenIfTheyComeTheSameWay`, expected to fail.

**Found by** review.
