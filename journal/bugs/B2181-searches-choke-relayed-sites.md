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

**Test.** `RelayTest.shortOutagesOfTheLegToTheRelaysDrawNoSearchByEachLink` and `norDoTheyPassForCongestion`.
