# B2181: sites behind relays choked on their own searches

**Found by** the model tester of relays.

**How it showed.** 100 devices at 18 sites behind NAT, with no fault and 230 messages a second, waited up to a minute, and thousands of sends had to be repeated.

**Cause.** All of a node's relayed links share the leg to the relay, yet each acted as if it had a path of its own. So one outage of a tenth of a second on that leg:

1. had every link challenge every relay and address, at both ends, and often change its relay;
2. counted as a loss once for each link, which passed for an overflowing uplink. Sites on 2,500 kbit/s held themselves to 400.

And each change of relay began the punching of holes again.

**Fix.** The leg has one owner, `Relays`. An overdue link only has the relays asked, once for all links. It searches if its own relay has left two questions unanswered while another has answered, or on suspicion.
`SharedLeg` gives the losses of all relayed links one vote. A move between relays leaves the punching at its pace.

The wait p99 in seconds, simulated, one run for each seed. Each row includes those above it.

| | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| busy, before (2, 4 and 5 are the finder's runs) | 10.3 | 1,859 missed | 13.8 | 42.6 | 52.6 |
| one search for the leg | 3.6 | 12.8 | 6.4 | 10.5 | 3.4 |
| no new punching after a move | | 9.9 | 2.4 | 4.9 | |
| one vote on losses | 3.6 | 6.0 | 2.1 | 4.7 | 6.4 |
| light load, one of two relays dies: before | 2.6 | 6.8 | 2.3 | 6.4 | 3.3 |
| the same, after | 2.3 | 5.8 | 2.6 | 3.6 | 2.2 |

**Tried and dropped.** One rate for all of a node's later punches: 1.9 to 9.8 s over eight seeds, against 2.1 to 7.2 without it. Searching only on suspicion, the finder's patch, doubled the wait at a relay's death.

**Left.** Three of eight seeds still wait 6 to 7 s, where the same links without NAT give under 3. In the seed that was traced, roots sat on the thinnest uplinks, and the jitter of two legs passed for a queue.

**A second attempt** found it worse than that. On five fresh seeds the p99 was 3.5, 16.2, 11.6, 4.9 and 10.2 s, and the three bad ones were as bad at `a7c5580a`. Nearly all the long waits are the busiest group's, in the first 20 s. Traces showed three things:

- A van that has met no congestion claims more than its uplink carries, and is given all thirteen copies of a batch. Its errands then take 3 s.
- Every root picks the same few couriers, since the others never get to show their rates.
- The way by a courier and two relays takes nearly the whole horizon (O8), so the limit grows slowly, and falls for other groups' queues.

| the p99 of the first 20 s; one run for each seed | 2 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- |
| as it is | 8.7 | 6.0 | 16.2 | 3.6 |
| a courier is believed only as far as it has carried | 9.0 | 7.0 | 11.7 | 3.9 |
| a courier with a second's queue hands its errands back | 8.6 | 6.0 | 15.6 | 3.9 |
| a courier whose errand holds up most of its receivers counts as busy for as long as it is late | 6.3 | 5.7 | 12.8 | 3.4 |
| the same, for twice as long | 5.4 | 9.3 | 9.8 | 3.2 |
| and 50 ms more jitter is allowed on a relayed path | 6.9 | 6.6 | 10.2 | 3.3 |

The last but one gave 10.9, 8.7 and 7.7 s on the three bad seeds. None comes near 5 s, and each would change every thin uplink, so none was kept.

**Tests.** The trial `busy-behind-relays` is expected to break its bar. `RelayTest.shortOutagesOfTheLegToTheRelaysDrawNoSearchByEachLink` and `norDoTheyPassForCongestion`.
