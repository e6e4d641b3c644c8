# A leave on everybody's word

**The problem.** A leaver took one member's word that all the others had stopped, so a liar could have it told `confirmed` while others still sent under its key ([B813](bugs/B813-liar-confirms-a-leave.md)).
The invariant now is that nobody speaks for another (V11). Summed tags are harder here than for `stable`, because a tag is for one recipient, and nobody knows who else is about to leave.

| option | what came of it |
| --- | --- |
| Ask every member | Among 90 members on 600 ms and 256 kbit/s, three honest leaves of three ended unconfirmed. It remains as the fallback. |
| Tags in the roll call's answers | The call names only the first leavers. The rest of a site that stops would each have to ask everybody. |
| Signatures for the other leavers | Each of k leavers needs 81k bytes, and 270 of 300 may leave at once. |
| One echo over the old tree, with a tag for every member | Built first. At 4,000 members each leave would put 16 kB on every edge, and ask each member for 4,000 pair keys, of which a poll's quota makes 128. |
| **The same, for a block of 64 places** | Chosen. A leave puts 256 bytes of sums on an edge each way, and a site that stops needs an echo for each of its few blocks. The proofs in answers and installs became needless, and are gone. |

## What the first forms got wrong

- A leave ended as soon as its total was true. But asking is also how a member that stays learns that a leave was one: two leavers vanished unheard, and orphans tried leavers as parents. A leaver now waits for one such witness, or until nobody is left to ask.
- A leaver that a later view may list (V14) still took a member's word on who had left, and so did not tell those. That was the same bug. It now takes only their signatures, which the answers bring.
- An echo that never returned left the leaver waiting, and so did the lack of one pair key. It now asks those whose credentials it lacks, and everybody if the total is 1.3 s late.
- The model first claimed that nobody seals in any view that lists the leaver. Spin refuted that. The promise is about the last view, and those for which the leaver answered from it.

## Honest leaves, before and after

Members leave at random times within a window, and each node stops as its leave ends. These are eight seeds on the test mesh, or two for 70 members. Times are the means of confirmed leaves.

| members | leavers | one way | window | confirmed before | after | time before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 18 | 1 | 280 ms | | 8 of 8 | 8 | 1.12 s | 1.12 s |
| 18 | 12 | 280 ms | 2.4 s | 96 of 96 | 96 | 2.51 s | 2.51 s |
| 18 | all | 280 ms | 1.8 s | 101 of 144 | 136 | 1.30 s | 1.56 s |
| 20 | 10 | 40 ms | 0.6 s | 80 of 80 | 80 | 0.32 s | 0.32 s |
| 20 | all | 40 ms | 0.6 s | 117 of 160 | 151 | 0.36 s | 0.45 s |
| 70 | 60 | 40 ms | 0.6 s | 120 of 120 | 119 | 0.71 s | 0.65 s |
| 70 | all | 40 ms | 0.2 s | 112 of 140 | 140 | 0.45 s | 0.49 s |

The one leave of 120 that is now unconfirmed was not traced. A leaver cannot do without the word of one whose node has stopped, if no signature of that one reaches it.
