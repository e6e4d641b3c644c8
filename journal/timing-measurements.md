# What the measurements changed in the second timing layer

[The design](timing-layer.md) was made on paper. This is what the survey, the regressions and [real machines](real-machines.md) did to it.
Figures are from the simulator. Most decisions were judged on 40 survey seeds and a few seeds of each scenario, which is fewer than they deserve.

## Where it stands

The survey draws networks from a seed. *Stretch* is the wait p99 over what that network allows. Scenarios show the worst of three fresh seeds.

| | first layer | second | bar |
| --- | --- | --- | --- |
| survey, seeds 1 to 100: failed, evicting | 43, 65 | 5, 21 | |
| 400 fresh seeds: failed | 45% | **12**, all by a deadline | 2 |
| the same: stretch p50, p95 | 4.2, infinite | 1.21, **3.9** | 1.3, 3 |
| the same: evicting | 63% | **62** | 20 |
| rough, 200 fresh seeds: failed | | **9**, one with missed messages | 4 |
| `no-labels`, wait p99 | a quarter missed | 489 ms | 900 |
| `hot-group` | most missed | **2,064 ms** (1,902 at best) | 2,000 |
| `narrow-radio` | never forms | **27.5 s** (5.5 at best), and late views in every run | 5 s |
| `overrun`: shed, p99, urgent p99 | collapses | **4,567, 5.5 s, 6.0 s** | 4,500, 3 s, 2.5 s |
| `quiet-radio`, worst uplink | 42 kbit/s | **47** | 15 |
| `satellite` | in time | **late splits in two runs of three** | in time |
| `relief-300` at a tenth of its load, wait p99 | about 500 ms | 765 ms | 1,800 |
| `relief-300-wide`, real processes on 75 machines, one run each | 1,266 ms | 1,279 ms | |

So it no longer collapses, and most bars are still missed. On the labelled networks that the first layer was tuned to, it is no faster, and on the simulator slower.
The head start is gone, and a verdict on a far link now waits out a fade that ends on a longer route. I did not measure the two apart.

## Faults in mechanisms, and how each was found

| how I knew | what was wrong | what it is now |
| --- | --- | --- |
| `hunt-3520`: 74 sends never had an outcome | A receipt names at most 48 runs. With a shrunken window full of chunks beyond them, no repair could go, for ever. | The first hole is filled whatever the window (RFC 6675). |
| survey seed 35: 55% of an uplink's packets dropped, p99 36 s | When a head paused, the root invited the whole site, and each member took the shorter path: eight copies through 142 kbit/s. | A shortcut may add no far link. p99 1.2 s. |
| `hunt-18128`: trees of 77 reported 4,096 members | A renamed site changed ranks, every member that outranked its root left at once, and stale offers made loops. | Only the best member leaves. A view discards its members' offers. |
| the same: ten sites kept one name | Names spread over idle links that had been near long ago. | A name is believed only from a peer that has just answered. |
| `hunt-11932`: p99 18 to 26 s | With 50 ms of jitter, every busy link sooner or later has one round trip under 8 ms, and was then not paced. | Three in a row. p99 4 to 7 s. |
| `hunt-14313`: a new root lost 2 s | It followed three invitations to the dead root, each of which led back to itself. | A way that ends in a circle discredits all offers of that root. |
| `one-way-satellite`: a needless level | A member left the coming root, which was not yet sure of its place, for that root's child, which was. | An unsure offer counts as a root. |
| `quiet-radio`: 60 kbit/s | Each end's heartbeat fell due just as the other's arrived, so many were sent twice. | Whoever asked last asks again. With fewer standby dials, 49. |
| the outside check: `normal` refused before `bulk` | Each priority had a window of its own. | None is let in while a higher one is held. |

## Options that lost

- **Explicit credit from the sequencer,** in equal shares and then by max-min fairness. It throttled the busy senders of an uneven group, and lapsed at every view change. A delay-based window at the sender needs no frame.
- **A view for a member that finds its site late.** It cured the uplink, and made needless views in 5 or 6 of 500 hunted seeds. Asking only when congested gave a p99 of 9.9 s in `LateSiteTest`.
  Hanging from a near member, with no view, gives 0.7 to 1.2 s, and is less code.
- **A fixed second of patience within a site.** It tripled the p99 of wired networks with crashes. [Sites pool what they have seen instead](riding-out-freezes.md).
- **Acknowledgements in an eighth of the rate,** not a quarter. It helped `narrow-radio` in some seeds, and the survey's stretch went from 1.22 and 3.5 to 1.34 and 3.8.
- **Every member scouting for a lost site at the heads' pace.** A heal through one pair of leaves took 2 to 14 s, but on `quiet-radio` the heal's drops rose from 5% to 18% and it missed deadlines. That heal is now slow, and a known failure.
- **A capacity that falls faster.** Three variants changed nothing or made `narrow-radio` worse. It still falls too slowly: after a drop to an eighth, a model queue stays full for 8 s.

## Wrong guesses

- That the simulator would do. The first run on 75 machines had a p99 of 12.7 s, because a node's own slowness looked like a queue.
- That `narrow-radio` collapsed for want of a tighter controller. The controller starves messages to a tenth of the uplink while acknowledgements, probes and handshakes, which it does not hold back, keep the queue full.
  Putting those on a share of the rate helped in three seeds of four. One sender for each uplink might cure it, but [the trunk as built](trunk-or-direct-links.md) did not.
- That fewer constants would mean less code. Literal times went from 170 to 64, and all literal constants from 275 to 185, but the layer grew from 7,700 to 8,300 lines of code. It now also holds priorities, site finding and the search for a packet size.
- That a green suite means slack. At 600 ms the slowest split of a regression is often between 4.5 and 5 s, and an unrelated change moves it across the deadline.
  Each time I mended what the trace showed, but under other seeds about 3 in 100 runs of the regressions still fail. `quiet-radio` is within 3% of its test's limit: at 823493d it had 49.2 kbit/s and not the table's 47, and 46.2 to 51.8 under other draws.

## What to try next

The overlay gained most of the special cases, and has the least design. Roll calls wait for guests that the root has already found, and a tree that merges does not flatten before its roll call.
On thin uplinks, a heartbeat that a site shares saved a third in the trunk's measurements.
