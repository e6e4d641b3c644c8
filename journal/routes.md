# Routes beneath sessions, and relays

**The problem.** A session was bound to one UDP address. A NAT that forgot a mapping looked like a dead peer until a new handshake, and two sites behind carrier NAT could meet only through a member, which reads everything.
`behind-nats` could not form a group at all. The rules that came of this are [W1 to W8](../docs/protocol/routes.md).

## What was chosen

These choices were made by reasoning. The other option of each was not built.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| How is a route named? | an `Address` in a reserved prefix | a sealed type | Dials, cookies and their budgets are all keyed by address, and now work through a relay unchanged. The decoder refuses such an address from the wire. |
| What proves a request to a relay? | the session that the device has with it | the source address | It costs 32 bytes and two AES passes. A source address can be forged, and so could spend another's share. |
| Whose counters do routing packets use? | their own | the link's | The link reads loss and reordering from its counters, and relayed packets would have swamped that. |
| When does a route move? | after a challenge, and only if the old one fails beside it | at the first authentic packet from elsewhere | An eavesdropper who is quicker than the network could otherwise move it. |
| When are others tried? | at the first overdue answer | at suspicion | A relayed round trip has to fit before the verdict. |
| Who may be a relay? | a peer that was given or remembered | any that says so | A stolen device could otherwise offer itself to all. |

## What it gives

`behind-nats`, with no promise broken, nothing missed and no needless view in any run:

| run | seed | wait p99 | slowest heal |
| --- | --- | --- | --- |
| simulated | 29182, 24691, 20607 | 1,058, 864 and 810 ms | 1.9 s |
| 62 real processes on three cores, which they nearly filled | 60417 | 2,662 ms | 4.1 s |

The real run misses the aim of 1,500 ms, and was not repeated with more cores. In it the group of all 60 changed its view only for the loss of both relays, and their return.
`lab hunt --roaming`, now with relays in half of its scenarios, failed 4 of its first 500 seeds. Two were late views (171 without a relay, and 356 with one). Two were `held_or_refused`, which the plain hunt reported at that commit too.

## What was wrong at first

- **Offers echoed for ever.** An offer made the peer compare routes, which sent a challenge through the relay, which was another offer. Every test passed. Only measuring an idle day for the manual showed it: 3,036 MB for a site of four, and 54 after the fix.
- **Counting fruitless receipts did not find a relay that drops only large packets,** since any small chunk that arrived began the count anew. The link stayed on the liar for 25 s. Following one lost chunk leaves it within 2 s.
- **One lost probe was enough to blame a route that answered challenges,** and would have kept a link on the relay for ten minutes. That was found by reading. It now takes three round trips.
- **Fleets without a relay sent TCP.** Any given peer that seemed far and was silent for a second was dialled so, and the outside checks caught it. Only public addresses are now, after 3 s.

## B300 and B301

Neither had the cause that was guessed. Failing draws:

| after | `nat-late-heal` | `nat-crawl` |
| --- | --- | --- |
| nothing | 31 of 60 | 10 of 60 |
| routes, and other changes of the same day | 8 of 20 | 3 of 20, with a mean p99 of 9.7 s |
| a near link that leaves the subnet is measured afresh | 12 of 30 | |
| a courier does not queue for a member behind a NAT that it has no session with | | 0 of 20, and 2.8 s |
| a scout stops trusting a rank that a `Lead` has contradicted | 3 of 30, at most 1.9 s late | |

In `nat-late-heal` a node that moved took its site's name along, so two sites had one. Mending that changed nothing by itself. The renaming changed a lost member's rank, and the other side's root hung itself from that member for its old rank, let go, and did so again every round trip.

A day later, with all else that had changed, `nat-late-heal` failed 0 of 30 draws, `nat-unsettled` 2 and `nat-crawl` 6. 
With couriers turned off the crawl went, and with less jitter it stayed. A node that its own network sees first gives its NAT's address as a second network's, and so had not counted as behind a NAT.
A parent now gives no courier a child with two addresses, unless there is a relay. `nat-crawl` then failed 0 of 16, and its mean p99 fell from 7.9 s to 2.1.

## B61, B62 and B93

All three are about a cut with one way round. A relay that both sides reach makes it no cut: in `RelayTest` two halves of six, 80 ms apart, lose every direct link and no view ends.
Fleets without a relay have them as before, so no rule of the tree could go.

## A relay's speed

`security/relay-bench` sends 600-byte packets from 2,000 whole engines, each to a receiver drawn anew, so nothing can be batched. The loopback interface charges the relay for delivery too.
One core passed 48,000 a second while the rest of the machine was full, and 82,000 in a quieter minute. The aim was 100,000. With the optimising compiler it was 65,000 to 76,000, so that is not the limit.
The kernel took 48% of the time, the cipher 8%, and Java most of the rest, spread thinly as if by cache misses. Holding 2,000 idle devices takes 0.05 of a core, and meeting them all at once 15 s.

## A starved relay

The real run took 111 s to form. The simulator repeats that, at 85 to 100 s, with 21 cold JVMs on each core. The relays fall seconds behind, and it seems that their peers' retries keep them so.
Asking a slow relay less often changed nothing (87 and 92 s), and was dropped. A relay needs a core that it does not share with twenty others.
Taking a relay's uplink for 100 Mbit/s, and not for the thinnest, lets it pass on more referrals: 300 groups of three among 300 NATs form in 1.5 s, and not 2.6.

## Measured again

On a machine of 32 cores, `behind-nats` ran on real processes under three seeds at once, with ten cores each. Its host kept those cores waiting for 720 s in all. No promise was broken, nothing was missed and no view was needless.

| seed | wait p50 | p99 | slowest split | slowest heal |
| --- | --- | --- | --- | --- |
| 73411 | 353 ms | 1,623 ms | 1.4 s | 2.3 s |
| 73412 | 400 ms | 3,022 ms | 1.5 s | 2.5 s |
| 73413 | 335 ms | 1,258 ms | 1.3 s | 1.0 s |

Two miss the aim of 1,500 ms. Simulated, the worst of those seeds gave 1,325 ms, and its slowest seconds follow the move of three nodes to another site. The uplinks are over half full throughout.

A relay now changes a packet in place. On that machine it passed 62,000 to 88,000 a second, against 60,000 to 79,000 before, which is within the noise.
The kernel takes 52% of its time, delivery on the loopback interface included, and the cipher 10%. So 100,000 needs Java's share more than halved, and that is spread over cache misses.

## One table and one prober

Six sources of peers had four lists and five schedules, in `Neighbours` and `Reserves`: 389 lines. `Neighbours` is now the one table and `Seeker` the one prober, in 362, and about 20 more moved to `Backbone`. So it is simpler, and hardly smaller.
The searches of each group (T8, T10 to T12) were left alone. Their paces follow from a view's size and its members' ranks, which a table of the node's would have had to be told, line for line.
