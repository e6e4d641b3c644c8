# One attempt, or one node's word, is no proof

**The problem.** Several rules took a single try for a fact. One unanswered question meant that nobody knew of a revocation ([B1085](bugs/B1085-one-lost-question-lets-a-revoked-device-in.md)), and a revocation that had been queued counted as sent ([B1262](bugs/B1262-relay-revoked-with-a-device.md)).

## Six questions

Heals could not get slower ([B522](bugs/B522-asking-breaks-two-figures.md)), so the repeats had to fit in the wait that there was: 250 ms on a local network, and at most 650 ms beyond.

| option | why not |
| --- | --- |
| Repeat the probe | It needs a session, which a restart of either end voids. It also waits for the budget, and its dial for a back-off of up to 32 s. |
| Repeat the whole dial | It is 329 bytes on the wire, so five to each of four peers fill 64 kbit/s for 0.8 s. |
| Wait for longer | It slows every heal during which any peer is off. |
| **Repeat a dial's bare header** | Chosen. It is 57 bytes and needs no state at either end. Its answer, a cookie, already made the device wait for up to 5 s. |

So only one small round trip must succeed in time, out of six, and the handshake and digest that follow have seconds to repair their own losses.
The price is that whatever sends cookies holds a device up. A dial that either end refuses, or that reaches the node itself, therefore ends that wait.

The first form broke `narrow-radio` (64 kbit/s), where groups never healed in 9 draws of 10. Every cookie drew a handshake even where there was a session, every later repeat was a whole dial, and the repeats went on each second while an answer was coming.
Now a repeat is always a bare header, only one round has any, and a far peer that has a session is probed and not dialled. The slowest heal there is then 15.2 s, as a mean of two draws, where 14.9 s had been measured before.

On the code before, 50 of the 62 cases of the two new tests failed. The loss of any three of the first seven packets between the two nodes now lets nobody in, in all 245 such cases, which were run once, on the first form.
A peer that stays unheard for longer than the wait still looks like one that is off. On a path of 650 ms the six questions leave within a few milliseconds, so one burst of loss can take them all.

## A revoked relay

Announcing the relay's revocation last was tried earlier. It mends one command and not two, nor news that arrives from a peer. Keeping the route only until the node's own peers have confirmed misses every site with which it shares no group, since only the relay knows those.
So the relay itself is given the news. One that runs honest code then tells every device that dials it, however late. One that does not could have dropped the news anyway, and `ca announce` then fails.

## A leave on everybody's word

[B813](bugs/B813-liar-confirms-a-leave.md) is the same fault: one member says that all have stopped. It has [a page of its own](leaves-proved-by-tags.md).
