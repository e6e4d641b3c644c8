# B2437: a will went over its client's later connection

**Found by** the model tester of the clients.

**How it showed.** A truck moved to a node whose uplink was full. Its first message there was heard at its former node, in the same view. Its old connection then ended, and its will was the last word.

**Cause.** A claim travelled only by the exchange, which live messages overtake, and which a disk that hangs does not hear.

**Fix.** A client's next message of each priority names the claims that it has made since the last (`NewClaims`, `Claimed`). Each node takes the names off before it delivers the message, and gives them to `ReadyWills`, which needs no disk. If that message is not stable, the next names them again.

| option | why not |
| --- | --- |
| Send the claim as a message of its own | Clients would see an event that no program expects, or a hole in `seq`. Each connection would cost the group a message. |
| Catch up before firing | A will would wait for the fullest link and the slowest disk. |

**Cost.** Ten bytes and the name, once for each claim and priority.

**Left.** A later connection that has sent nothing is known only by the exchange, and so is one whose message had no room for the name. In the first case nobody has heard a word that the will could follow.

**Test.** `LaterClaimTest.andAsSoonAsItsLaterConnectionHasBeenHeard` and the two after it, and `HungDiskTest.butNotOnceALaterConnectionHasBeenHeard`.
