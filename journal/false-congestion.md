# Congestion that was not there

**The problem.** On real processes a split of `relief-300` cost about twice the slow messages that the simulator gave, and we had put all of that down to [the burst of work](leaves-rest.md).
A trace of every verdict, call and install showed more. After a first fault, up to 70% of the next split's sides had no prepared view, and the median wait stayed 20 to 30 ms higher.

**The method.** All of `relief-300` under seed 91301, which is a heavy one, on 32 cores of its own. It ran for 35 s, with its large split at 13 and 26 s, each healed 6 s later.
Variants ran in turn. A run in which the host withheld a sixth of the cores is left out.

## Where a split's time goes

| ms after the cut, at the median | simulator | real |
| --- | --- | --- |
| the early call | 371 | 400 to 460 |
| the verdict | 668 | 710 to 780 |
| the root decides | 670 | 730 to 840 |
| a member installs | 710 | 890 to 1,060 |

The real verdict is later since a resting node beats every 24 ms for 15, and is allowed its rest as jitter. After it the machine is full for 0.6 s.

## What each change gained

| change | by itself |
| --- | --- |
| **A wait for a busy peer's processor is no queue (L11).** One node in a burst saw delay on all its links, and limited its site's uplink. That is remembered for two minutes, in which none of the site's groups has slack (A10). | With an allowance of 30 to 90 ms, two runs of three met no limit, against none of two. In those two, the second split's p99 was 1,403 and 1,447 ms against 1,598 and 1,627, and its p50 218 and 222 against 247 and 259. Since the third still met one, the allowance is now 250 ms, and only on ample uplinks. That was not timed alone. |
| **Losses are counted in packets (L12).** They were counted in frames, and a node that rests puts dozens in a packet. So one chance loss made a link congested for 10 s. | Not timed. It was seen twice in one small run, and seven times in the large ones, mostly the starved one. |
| **The pace may double while no queue shows (O8).** After a spell of loss, a backlog's rate had risen by a sixth each second. | `hunt-3520`: 12 of 60 draws failed, and then none of 100. `churn-on-dishes`, ten draws: mean p99 44.2 to 37.7 s. `thin-uplinks` paid for it: 5.2 to 5.7 s. |
| **One fruitless merge is excused while members are missing (V19).** | Two runs of six had a heal of 3.4 s, in which a view was installed without the returning side. Probation is 2.5 s, which fits. The cause is inferred: it did not recur under a trace that would have shown it, and has no test. |

## What was not kept

These are in `dev/alternatives/burst-switches.patch`. Each ran once or twice, and runs of one build differ by about a tenth.

| tried | result |
| --- | --- |
| Spreading a heal's calls over 600 ms, so that fewer groups are frozen on a full machine | No fewer slow messages, and the median member healed 300 ms later. |
| Urgent frames wait a third of the interval | About a tenth fewer slow messages in a heal, which is within the noise. |
| Resting half as long, together with the first | p50 240 to 212 and p99 1,368 to 1,261, for 0.067 to 0.079 cores. Small machines cannot pay that. |

**Left.** A view costs a member about 1.7 ms, with a flat profile: a quarter is cryptography, a quarter compiling, and no scan of the roster is over 4%.
The first second of traffic is a burst too, with a median wait of about 530 ms. A fifth of it is compiling, and a sixth is signatures.
Terms could be sent, and keys made, during the silence, when the machine has room. That is a change of the roll call which we did not model.

**The whole scenario.** Before these changes, seeds 91301 to 91303 had a wait p99 of 854, 1,026 and 649 ms, against 1,252, 1,276 and 1,009 at 4fefa38b. [Today's figures](../docs/performance.md#a-relief-network) are of other seeds, and their ratio to 4fefa38b is 0.66 for 0.71, which three runs cannot tell apart.
Under seed 52701 only 8,807 of 28,580 views were prepared, against three quarters or more in the other two, so slack can still be lost for long. Why was not traced.
