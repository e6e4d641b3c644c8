# B3: revoking the device that others had as their only peer never reached them

**How it showed.** Ana was the only `--peer` of Ben and Cho, and was revoked at Cho's node. The command said "passes it on". Five minutes later Ana still read what Ben sent.

**Cause.** Revocations travel on links in use, and Cho's only link was to Ana. Nothing had ever told her of Ben ([B56](B56-lost-hub.md)).

**Fix.** Neighbours are introduced to each other (D7), and a node dials those whom a revoked neighbour had introduced at once. For the cost see B56.
A device that never introduced anybody, because it was hostile from its first contact, can still keep its neighbours apart, unless they share a subnet (D9).
No design can prevent that: neither has ever had the other's address, nor a packet that did not come from that device. `OnlyPeerTest` shows it, and is expected to fail.

A node that is handed a revocation also sends each peer its digest, which the peer settles only once it has all (R1). `status` lists those peers in a new field, `informed`.
`ca announce` waits up to three seconds for them, and says how many there are, or that there is none.

**Test.** `LostHubTest.itsRevocationReachesThemAll` and `onlyPeersThatHaveTakenItAreCounted`; `RevocationIT.theCommandSaysHowManyPeersTookIt`.
On real processes the command said "1 peer has taken it from cho", and Ana did not get Ben's next message.

**Found by** the promise check.
