# Checking every delivery without keeping it

**The problem.** `relief-4000` makes 3.2 million deliveries a second for 240 s on a thousand machines, and `relief-300` about
250,000 a second in real time on one. Histories cannot be collected, yet every delivery must be checked. This was decided on
paper, before anything ran; the sizes below are arithmetic, not measurements.

The real run made 602 million deliveries, and was checked by 100 machines in about a minute and a half.

**What one running hash cannot do.** Members of a view that end up on different sides deliver *prefixes* of one order. Two
final hashes at different counts say nothing about that.

| option | size for 770 million deliveries | why not |
| --- | --- | --- |
| every message's id, for each member | 6 GB | too much to move between one-core machines |
| a hash every 64 messages | 100 MB | the last messages before a split, where mistakes are likeliest, go unchecked |
| rebuild the order from the senders' own deliveries | 60 MB | has holes exactly where a sender was cut off or crashed |
| **the final hash, and one byte of it after each message** | 770 MB, so 0.8 MB a machine | chosen |

After a divergence each later byte differs with probability 255/256, and equal lengths are compared by the whole hash. What can
escape is a difference in the very last message of the shorter history alone, once in 256. The byte that first differs also
names the place.

A hash does not say *which* messages were delivered, and that is needed for "refused never left" and "only in the sending view".
One client's messages keep their order, so the first serial, the last and the count from each sender say it.

**Faults in the key.** Six planted faults were at first seen only by the attacker. We considered having nodes report their blinded
leaves, thought that it would catch the reused leaf alone, and did not build it. That was too quick: see [the key audit](key-audit.md).

**The end of a run.** Records were closed one after another while the readers went on. At five times the load, two messages were
`stable` at a sender whose record was still open, and "not delivered" by members whose records had been closed. Outcomes now stop
everywhere first, and deliveries are read for a second more. Nothing gets longer to be confirmed, and a member that lacks a message is still a violation.

**Confirmation needs the truth while the run is on.** Whether a `partial` confirms a message decides whether it is sent again,
so the application must know the group's sides at once. The steps follow from the seed, so every director works them out for
itself. It judges by node and not by incarnation. If a view lists an incarnation that crashed *and was restarted* before the
sender installed that view, the message is sent again although it need not be; that can only lengthen a wait.
