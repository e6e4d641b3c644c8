# B116: a flood of claims keeps groups from meeting

**How it showed.** A device granted only another group sent each of two members 1,000 claims a second. They passed them on to their hubs, and the group had not met after 10 s.

**Cause.** Since B37 a hub passes on only so many claims to other sites. The links that they came by take turns ([B112](B112-dropped-claims.md)), but here the false and the true come by the same link.

**Fix.** A claim bears a mark for each of the last six nodes that it came through, and the queue takes turns at each of those hops (hierarchical round robin). A liar can invent marks only below its own.
The cost: a change to the frame, of one byte and two for each hop. An enrolled device can still spoil the directory in other ways, as by posing as its root, which the threat model allows.

**Test.** `ManyClaimsTest.notEvenIfTheyComeTheSameWay`, whose flood now invents marks as well.

**Found by** review.
