# B1632: the repeated questions of R7 cost needless views on thin uplinks

**How it showed.** In `narrow-radio` (64 kbit/s) a heal took 13.6 s in the mean of 16 draws, and half of them had needless views. `merge-storm` healed in about 8 s, against 6.8 s without the repeats.

**Cause.** At a heal every node asked about seven lost peers. All five repeats left before any answer could come, and none waited for the budget. Headers and cookies took 63 kB in two seconds, where the eight uplinks carry 128.
The queues then cut the rate to a third for 8 s. Our guess, that a hail led on to a handshake, was wrong.
The asking also failed at its job. A peer that returned a cookie after the last repeat was probed only if the uplink had room. So in one draw 9 of 58 waits ran to the limit of 5 s.

**Fix.** A peer that has a session first gets one sealed query, which carries the digest and wakes no group. Only those that do not answer it are hailed, and behind a narrow uplink only once its queue has had time to drain.
A peer that returns a cookie is probed at once.

These are means of 12 draws, of the scenario's last split and heal alone.

| | slowest heal, s | draws with needless views |
| --- | --- | --- |
| before (16 draws) | 14.6 | 11 |
| no repeats, which is no guard | 8.0 | 0 |
| a cookie draws a question on the reliable stream | 17.2 | 7 |
| the same, and the first round hails once | 15.9 | 8 |
| the same, and the first round always probes | 19.0 | 10 |
| queries to all remembered peers, and hails after 1 s | 17.4 | 11 |
| queries to three of them, and hails after 2.5 s | 7.9 | 1 |
| the same, 200 ms apart, and hails after 3.5 s | 8.2 | 1 |

What was kept asks six remembered peers, as two rounds did before. In the whole scenario that gives 12.4 s, and needless views in 5 draws of 12. The rest comes with a node that restarts, which has no sessions.

**Cost.** Behind a narrow uplink, a merge waits about 3 s instead of 1.65 s while a peer is really off.

**On real nodes,** B1085's case let the revoked device in at none of 16 returning nodes. In an earlier run it did so at one of seven. Those JVMs had the lowest priority, on cores that a compiler was using.
That node had no session with its informed peer, so it sent no query. We suppose that the peer stalled for longer than the 250 ms that a local network is given, but did not show it.

**Test.** `QueryTest`, and `LostQuestionsTest` as before.
