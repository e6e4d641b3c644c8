# A wider credential on a running node

A device that was given one more group had to restart. Its clients lost the socket, each of its groups rekeyed twice, and it missed what was said meanwhile.
The cause was that everything hung on the credential's bytes: the run's id, the pair keys, the link, and the member's entry in each view.

| option | why not, or why |
| --- | --- |
| Make a new engine behind the open sockets | No change to the wire, but it is a restart in all but name: every view ends, and messages are missed |
| A second kind of statement that adds grants to a credential | Whoever checks a record, a registration or a receipt would need the addition too, so each of those formats would have to carry or fetch it |
| Keep the first credential in handshakes, and send the later ones in a frame | For a round trip after each handshake the peer takes the node for ungranted, and drops its offer as a parent. In a heal that can leave a member out |
| **The latest credential in handshakes, and each group keeps the one that it began with** | A peer holds one credential for a link, as before. The frame is needed only by sessions that already exist |

Only the last was built. It relaxes one rule: a link proves a member that the same run listed under an earlier generation.
That is limited to one hundred of generations, which a revocation voids together. Without the limit, a node could have a valid link and a revoked entry, and spoil every roll call that it answered.
The price is that the authority cannot widen a name that it has given to a deputy, since its next generation for that name is in another hundred. It could not know whether the deputy had revoked that key anyway.

A wrong guess: at first the frame went only to peers that were granted one of the new groups. Two nodes that had both just been widened would then never have told each other.

A node that is never widened pays one null check when its services are polled, and no bytes.
