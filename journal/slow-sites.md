# Finding a site whose local network is slow

**The problem.** A fixed 8 ms said who shares an uplink. On Wi-Fi of 9 ms nobody did, and a third of the messages were never confirmed ([B540](bugs/B540-slow-wifi.md)).
A higher limit had been tried, and takes wired sites that are 20 ms apart for one.

## The options

| sign | where it is wrong alone |
| --- | --- |
| the same subnet | overlays and radio bridges that span sites; nodes that know of no subnet |
| the same NAT address | networks without NAT; a carrier's NAT. It was not built. |
| the nearest peers | lone nodes that are close to each other, each on its own uplink; wired and wireless nodes in one site |

D12 takes the first and the last, and both ends must agree. A wired site's nearest peer is under a millisecond away, so it guesses no further.

## A wrong guess

Twelve lone nodes are 20 ms apart, with a headquarters at 200 ms. Each is offered about a third of its uplink. No run missed a message. These are the waits' p99 in seconds, of one simulated run each.

| uplink, kbit/s | before | guesses given up once a link is full | and a test of the width first |
| --- | --- | --- | --- |
| 256 | 1.7 | 13.8 | 1.5 |
| 1,000 | 2.3 | 13.6 | 5.1 |
| 4,000 | 1.0 | not run | 2.6 |

Giving up was not enough: the views go on listing one site until they next change. I did not trace why the last two rows are still slower than before.

## What went wrong

- **Local links kept going through the relay.** At 3% loss one lost challenge moved a route, several times a second, and each move began an election. A near link now takes a detour only once it is suspect.
- **Idle links were never judged,** for want of three samples. They are now probed while that could change the answer.
- **An election for every link that turns far** seemed right, since one within 5 s of the last is skipped. The late ones fell into the next split, and named its fragments. `hunt-18128` had needless views in 9 draws of 10. Only a guess that is given up now earns a second election.
- **A route that was short for one second joined all sites,** and stale links kept them joined. `hunt-4316` was late in 8 draws of 10. A long path that turns short must now stay so, and it failed none of 21.
- **Finding a site moved the root,** at the price of a second view: `hunt-4719` failed 3 draws of 10, and `hunt-5256` 6 of 18. Members now choose aliases that leave the root where it is (T1). They fail 1 and 2 of 21, which may still be above their baselines.
- **A subnet with both signs was trusted untested.** Five radios of 128 kbit/s on one then collapsed ([B546](bugs/B546-radios-on-one-subnet.md)). The table below is from before that mend.

- **Giving up did not mend the tree,** and a link with both signs was never given up ([B870](bugs/B870-wrong-site-outlasts-the-guess.md)). **A vote made a paid link free** ([B871](bugs/B871-metered-links-taken-for-free.md)).

## Under 4 Mbit/s

A fixed width only moves the cliff, as a fixed round trip did. What matters is whether the way to the neighbour crosses the node's bottleneck.
So a train goes to another site, and a second one to the neighbour straight after it. Through one radio the second cannot finish first, whatever else is queued.
Two separate measures of rate were not built, since a cold start's own traffic would decide between them. Asking only that the neighbour's path be as wide as the uplink would be fooled by fair queueing, which interleaves the two trains.
A local network that is under 4 Mbit/s, and under about twice its uplink, is therefore still not found.

## The result

Crews of four are behind 1.2 Mbit/s, with 100 ms between sites and 300 messages a second for 30 s. The local networks have 10 ms of jitter and 3% loss. No simulated run missed a message or had a needless view. These are the waits' p99 in seconds, of one run each.

| local round trip, ms | 2 | 6 | 9 | 16 | 25 | 40 | 40, with 40 of jitter |
| --- | --- | --- | --- | --- | --- | --- | --- |
| behind NAT | 4.6 | 6.1 | 3.9 | 4.3 | 5.0 | 16.5 | 17.0 |
| no NAT, and no subnet known | 1.6 | 1.6 | 1.2 | 1.5 | 1.2 | 2.2 | 1.7 |

Behind NAT a wired local network also gave 6 to 8 s, with every site found. The roots are then on undeclared thin uplinks (B28). Labels gave 1.1 s, but the lab declares the uplinks with them.

After B870 and B875, at 2, 9, 16 and 40 ms, they are 3.9, 8.0, 3.2 and 2.6 s behind NAT, and 1.7, 1.0, 1.5 and 1.7 s without. Again none missed a message.

**Costs.** A vote is two bytes. A node that votes sends 70 kB over its local network once. Older nodes skip the votes, so their links stay far.
