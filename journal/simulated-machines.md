# Making the simulator pay for work

**The problem.** 1,000 nodes on 250 one-core machines fell minutes behind, under a scenario that the simulator passed.
`packet_ms` existed, but it priced only packets, let them all leave at the start of a cycle, made all machines alike, and never told a node that it had been held up.

## Options

| | why or why not |
| --- | --- |
| charge the time that the simulated code really takes | not tried: a run would not repeat, and most of a packet's cost is outside the node |
| `packet_ms` with more prices | a parent's fortieth copy would leave with its first, and the rules that react to hold-ups (L2, L14) would see less than they do on a machine |
| **compute a cycle at once, then pay for it in slices of 2 ms** | chosen: the real loop also gives a whole cycle one time, so little is lost |

`packet_ms` stays as it was, because scenarios and their baselines depend on its histories. For the same reason the costs are not the default.

## The prices

The large runs left only totals. In the two of `relief-4000`, a machine spent 0.23 and 0.38 ms for each packet sent. But from the mean machine to the busiest,
each further packet cost only 0.05 to 0.11 ms, if the busiest machine held the busiest node. So much of the cost must go by wake-ups and by receiving,
and one price of 0.15 ms each way would overcharge a parent. An exchange is priced at four times X25519, because [a quarter of a roll call is X25519](processor-time.md).

A first guess gave 0.40 ms a packet in 15 calm seconds of `relief-40`. The five main prices were scaled by about 0.82, which gave 0.32 ms, against the 0.34 of the collapse.
`storm-1000` was then run once, and nothing was changed after it.

## How near it came

The prices were scaled so that a packet costs about what it did in a real run of 1,000 nodes on 250 machines. So the first two rows are fitted, and the rest are predictions.
Each column is one run, with the protocol as it was before acknowledgements became receipts. The real run's scenario was like `storm-1000`, but not the same.

| | real machines | `storm-1000`, with `one-core.toml` |
| --- | --- | --- |
| machine time for each packet sent | 0.34 ms | 0.31 ms |
| mean machine busy | about 50% | 48% |
| busiest machine | 92% | 95% |
| longest waits | minutes | 153 s; p99 100 s |
| slowest heal, after a site's restart | 22 s | 17.6 s |
| deadlines broken | 41 | 11 |
| needless views | 69 | 16 |
| messages missed | 20,456 | 0: the backlog drained before the end |

So it shows the collapse, but a milder one. Take a simulated failure seriously, and a narrow pass as no proof.

- Later machines were dearer still: [`storm-1000`](../docs/performance.md#many-machines) kept them 67% busy, where the simulator says 44%.
- The costs of a start in `one-core.toml` were [measured again](storm-1000.md#what-was-changed) after that table, since a node now warms its code before it listens.
- It is too harsh for fast machines. In 15 calm seconds of `relief-40` it gives a median wait of 205 ms, where [the real run](results/relief-40-2.json) had 206, but a p99 of 806 ms against 254, and machines 58% busy against 36%.

## What it does not explain

The simulated backlog drained, and the real one had not 100 s after its surge. There were a quarter as many broken deadlines and needless views.
These guesses were not tested: the real root sat on an unusually slow machine, where the busiest simulated core was only 1.27 times slower than the middle;
`storm-1000` crashes its busiest node in the surge, which may move the root; real machines also stall and freeze, which `one-core.toml` leaves out.

## Sends that are still held

The checker allows a send 10 quiet seconds, and a node may hold it for 30. A simulated run stopped 15 s after its traffic, and called such a send one that "never had an outcome".
Allowing 30 s would have been less strict. Instead the simulator now runs on, as the lab does with real processes. The same sends fail the run, but as late ones, unless no outcome comes at all.
