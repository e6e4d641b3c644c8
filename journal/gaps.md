# Telling a receiver of gaps, and what `pub`'s status means

**The problem.** After a 5 s pause a receiver had missed 20 of 45 orders, and `sub` said only "New key": the others had gone on without it and come back, so its list of members never changed.
And `pub` exited with 0 when nobody else held its message.

## Gaps

| option | verdict |
| --- | --- |
| Each command compares `members` with `moved_with` | A joiner is not in `moved_with` either, so every join and every `pub` would raise an alarm. Each client would have to repeat the logic. |
| The node works it out, told by the protocol whose first view it is and who left politely | Chosen. `node.clients.Gaps` is two set differences, and a comparison for a client that comes back. |
| Each side also brings the position of its last delivery, so that a quiet split raises nothing | Not built. A side may pass through several views, so the cut of its last one is not enough, and a position adds about ten bytes for each origin to terms that can have thousands. |

The price is that a split in which nobody spoke is reported like any other.

**A wrong guess.** A polite leave was taken to be no gap. But a member can go on alone while another is paused, send, and leave just before the merge. Of eleven moments for that leave, from 0 to 1,000 ms after the pause, two (5 and 20 ms) gave no gap.
A leaver names its last view, so whoever does not know that view now flags its answer (V10). The flag shares a number with the floor. [The leaver's signature](attacks-on-store-and-register.md) has since replaced it.

**Measured** on two real nodes 40 ms apart, with 45 orders for each fault: outages of 1 to 3 s lost five orders each, and all four were reported. Three NAT rebindings lost none, and raised nothing.

## `pub`

Holding every message at the node until two members are there would refuse it after 30 s, and clients of the same node would lose it too. So `pub` itself waits, for the 10 s in which a heal is promised, then sends, and exits with 1 if too few hold it.
It waits once for each spell alone, so a stream is not held up at every line. That also rides out short faults: across a receiver's 5 s pause, 45 of 45 orders arrived in both runs.
Only devices that belong to the group are counted. With three listeners and three passing publishers at 600 ms and 3% loss, 0 of 47 that exited with 0 had reached no listener, in one run of three minutes; before, it was 11 of 148 in three runs.

## Answering from the address that was dialled

Always answering from the address at which a peer was last heard would stop a laptop from following a change of its default route. So a source is fixed only where it differs from the kernel's own choice,
and after 2 s without an answer each datagram also goes the kernel's way. A machine with one address sends exactly as before.
