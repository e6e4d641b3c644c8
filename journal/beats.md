# The verdict by missing beats

**The problem.** Splits and a crash supplied 96% of the slowest 1% of `relief-300`'s waits. A verdict came 844 ms after a cut, and on real processes up to 2.4 s. It was built of layers:
a round trip to date the silence, the fade, a detour, probes, their round trip, and on a young link a fade for each level of pressure. [L6 to L9 and L18](../docs/protocol/links.md) have the rules as they are now.
Figures are from the simulator, one run each with the scenario's own seed, unless stated.

## What each part gained

| `relief-60`, with the ticks and four crossings of ee8c807e | wait p99 | split, median and slowest | packets a second |
| --- | --- | --- | --- |
| ee8c807e | 707 | 963, 1,199 | 277 |
| **beats and trains, a node's links together beating every 5 ms** | 553 | 770, 865 | 291 |
| every 1 ms, and twice the share of the uplink | 525 | 748, 771 | 321 |

We ship 4 ms, since packets are what a small machine pays for. These runs lack the crossing that is described below, which adds 40 ms.

| the same with its four faults in 41 s | wait p99 | calm p99 |
| --- | --- | --- |
| ee8c807e | 1,051 | 400 |
| beats, at the rate that traffic has shown | 921 | 386 |
| beats, as if the uplink were known to be ample | 874 | 376 |
| beats and trains | 876 | 304 |

The calm gain comes from the known rate, which sets second copies, couriers and slow start. Loss recovery itself was not changed.

With the other changes of the same day, `relief-60` has a p99 of 411 and a slowest split of 794. The demo's split took 0.93, 0.99 and 1.00 s on real processes of a busy machine, against 2.2 to 2.9.

`BeatsTest` with `-Dharrow.fades=1000` rode out 4,000 of 4,000 disturbances of 500 ms: cuts, one-way cuts and pauses, at round trips of 20 to 600 ms and up to 3% loss. Each came after the last had been forgotten.

## Wrong guesses

- **That the round trip would not matter.** A cut by nftables also drops what is in flight, so the gap is a fade and one crossing. Without that term there were 52 verdicts in 60 disturbances at 200 ms. The lab's simulator lets those packets arrive, and would never have shown it.
- **That one rule of beats would do.** Four intervals of 2.8 s are past the deadline, so slow links still need probes. Both are now packets that the peer owes, and the earlier verdict counts.
- **That the allowance for a longer route could go.** `hunt-12787` and `hunt-853875` end a fade on a route of 500 ms. No verdict before about 800 ms can tell that from a cut. So only busy links give the allowance up, and there the coincidence costs a view.
  The hunt failed in 2 of 1,500 runs, against 2 of 6,019; those two were not traced.
- **That a way in is as wide as the way out.** Once trains had shown a wide way out, peers flooded a thin way in. Headers now bear both the shown and the expected rate, and a link climbs from one to the other only while nothing queues.
- **That four packets are harmless.** At 9,600 bit/s they are 2 s, and `slow-radio` never formed again. Its queues then stayed full of probes and of one small frame of the directory, sent every 65 ms. Trains now avoid such paths, but that state is still there to fall into.
- **That beats could ignore the spacing of a congested uplink.** `narrow-start` never formed.
- **That a queue seen on other links belongs in the timeouts.** It is now in the tolerance of quiet links alone, since on busy ones it put off the suspicion in `hunt-342-shrunk`.

## Idling

A beat is 61 bytes with its IP and UDP headers, so 250 ms each way is 490 bytes a second, against a bar of 200. Even a tag of 8 bytes and no header would allow only 390 ms.
So the two bars hold at different times. A far link beats every 250 ms for 30 s after it was last used, and then every 2.8 s, which is under 5 MB a day. A cut of a link that has been idle for longer takes over 3 s to notice, or about 1 s once somebody sends.

## Freezes

`freezing-machines` evicted a median of 7 members, as before. A site forgot one freeze by the time of the next. With full patience for 30 s after a second freeze, the median of 8 draws was 3.

## Not built

- Quicker beats during a silence only. They would save one interval less 10 ms.
- Trains that are answered with padding, to measure the way in. A member could then fill a thin uplink from a wide one.
- An upper limit from trains. In `thin-root` the thin sites are congested by their own forming before the first train.
