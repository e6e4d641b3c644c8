# One silent link speaks for a site, and what a storm is made of

*Superseded by [the second timing layer](timing-layer.md): the lookout and its warnings gave way to corroboration (L8). The rule numbers below are those of ebea54a and before.*

**The problem.** An idle link learns of a cut at its next heartbeat, up to 1.6 s late, though a busy link beside it knows at once. On
`relief-300` the slowest split took 2.9 s on `sim` at a tenth of the load, and 1.5 s with real processes at full load. `quiet-radio` sat on both its limits: 5 s and 50 kbit/s.

**The choice** (L15). A node that doubts a far link probes its other links to that site and warns its own site. A warning only
brings a probe forward, so a false one costs three packets. In exchange, heartbeats are a third slower where many links are watched.
On `relief-300` (`sim`, seed 201) the slowest of 202 splits then took 998 ms.

**It first made `quiet-radio` worse.** All 30 groups now called the roll at the same instant, through 400 kbit/s.

| `sim`, `quiet-radio` | slowest split, median / worst | late runs | worst uplink, kbit/s, median / worst |
| --- | --- | --- | --- |
| before | 4,351 / 5,734 | 1 of 10 | 51 / 60 |
| only heads look for missing sites (T7), with standby sessions | 4,624 / 5,640 | 2 of 10 | 55 / 73 |
| warnings, slower heartbeats and gossip | 4,779 / 6,031 | 8 of 20 | 48 / 71 |
| a lost repair is asked after (L3); one first report a view | 4,614 / 5,593 | 2 of 20 | 48 / 64 |
| probes wait for the queue | 4,278 / 4,810 | 0 of 20 | 47 / 57 |

Two old faults were behind it.

- A repair that was lost, with later packets sent less than 25 ms after it, was never called lost, and no question was left open to
  draw another echo. An install waited 2.5 s for the next heartbeat.
- More than half the bytes of the storm were probes and their answers. A link was probed every 280 ms while anything was unanswered,
  so once a queue made the round trip longer than that, every link probed for ever, which kept the queue.

**The margin is still thin.** The busiest site's uplink is full for three seconds at a split.

## The half round trip

A verdict waited half a round trip more than a fade, because a fade also swallows the answers to what was sent just before it. A busy
peer sends the newest echo unasked as soon as the fade ends, so on busy links that wait is gone (L8): 45 ms of every split on
`relief-300`. Half-second fades of two sites every 3 s, at 3% loss and 80, 250 and 600 ms, changed no view in 48 runs of 39 fades. Taking
the delayed acknowledgement out of the margin too would save 24 ms more. It was left, as slack for real clocks.
