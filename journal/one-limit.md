# One admission limit

## The problem

Harrow had seven rules for how much a group may have on its way: a Vegas window at each sender, a window and rests of bulk's own, the sequencer's backlog, a shorter one for bulk,
a lead on each link, none on a crowded link, and an allowance after a troubled view. Each had cured one named flood. Two things were common to the floods that were left.

- **No sender was held back until its own message was late,** and then each kept a floor of 2.2 kB. Eighty senders on 182 kbit/s thus kept 170 kB waiting, which is over ten seconds.
- **The sequencer's floor was 24 KiB for each group,** too much for ten groups on a thin link and too little after a heal on an ample one.

All figures are from the simulator. The *survey* draws random networks, with a perishable flood of 1.5 to 4 times the thinnest uplink through one of three faults.
A network's *stretch* is its wait p99 over what a fade, three and a half round trips and a kilobyte for each group would take.
Most rows below rest on one to three runs, and runs of one build differ by a fifth, so only the large steps mean much.

## The design

The sequencer measures one number, and everything else is a share of it ([O8](../docs/protocol/ordering.md)). It is timed to the last member's acknowledgement, so groups that share a link see the same queue, and need not know of each other.

Three other ways were thought through and not built.

| option | why not |
| --- | --- |
| Senders ask, and the sequencer grants | It is exact, but costs a round trip just when the group is full, and two more frames. |
| The sequencer refuses what it cannot number soon | A sealed message could be delivered by a false root, so `refused` would not be true. It also wastes the way up. |
| A fair rate for each sender, as in RCP | The busiest sender of ordinary traffic needs twenty times the share of each sender of a flood. |

## What each step gained

| step | `flood-on-satellite`, wait p99 | elsewhere |
| --- | --- | --- |
| before | about 22 s | |
| the limit, shared by use and patience | 12.3 | three networks' stretch went from 14.1, 11.5 and 9.4 to 4.7, 5.3 and 4.9 |
| a late sample lowers the rate only in proportion | 12.6 | the second of those carried 40% more |
| pacing on a congested path | 13.3 | 2.4, 4.1 and 4.9 |
| senders are told less as more waits for a number | 11.0 | |
| the oldest perishable send gives way, not the newest | 9.4 | the third, whose `hold_ms` is 5,000, went from 4.6 to 3.6 |
| 16 times the share for patient sends, not 4 | 7.9 | |

A rate that lapsed during ten seconds of churn left `survey/mixed-92` to start again from 3 kB/s, so the clock now stands still across views.
A quarter of the limit while any of the node's keys are on their way took `FlushBeforeBulkTest`'s case of bulk from 6 late draws in 12 to none in 8.

## Wrong guesses

- **That the latest sample is the rate.** A quiet group's one late message then cut the limit to its floor, just before a backlog needed it.
- **That a short horizon is free.** With couriers and spaced acknowledgements, a dish takes 1.5 s without any queue, and 2.3 s with one repair. At 2.2 s, `churn-on-dishes` missed messages in two runs of four. So the shortest is kept for groups with urgent messages.
- **That refusing the oldest would matter most.** Before the queue at the sequencer was short, it gained under a tenth.
- **That the tail was at the fault.** It was at the flood's start, where ordinary sends were throttled along with the flood.

## Roots by a measured uplink

Packet trains do measure idle sites well enough: 23 to 38 kB/s on uplinks of 43, and 210 to 260 on 314.

**Thin sites standing back** (`dev/alternatives/thin-sites-stand-back.patch`) lost. Most ranks worsen at once, the tree took several views to turn, and a restarted thin node outranked everybody until it heard from its site.
One network's stretch went from 12 to 25, and another missed 437 messages.

**The root nominating one site** changes only that site's ranks, which is like a better member joining. The tree turned in one further view, in about a second on radio links.
At first any view did that, and three of six draws of `survey/mixed-92` were then still rekeying at a split's deadline. So it waits for a merge, and none of six was late.

## What is left

These are on seeds that nothing was tuned to, but for two of `thin-root`'s three. "Before" is 564a5c32, so "after" includes other changes too.

| | before | after | the aim |
| --- | --- | --- | --- |
| the survey, 23 networks: failing; stretch p50, p95 | 2; 5.7, 34.4 | 1; 2.6, 7.6 | none; 2.5, 6 |
| those and 17 more | not run | 3; 2.9, 8.5 | the same |
| `flood-on-satellite`, wait p99 | 22 s at 4fefa38b | 7.4, 8.7 and 8.8 s | 8 s |
| `thin-root`, wait p99 | 47 s | 4.7, 11.3 and 18.9 s | 8 s |
| `thin-root`, draws that fail | 30 of 31 at 4fefa38b | 3 of 10 | none |
| `slow-drain`, draws that fail | all | 6 of 10 | none |
| a flood among three real nodes, rate against Corosync's | 0.68 and 0.66, just before | 0.70 and 0.64 | no less |

That flood may have slowed all the same. On another machine, the runs that did not wait for a processor gave 103,000 and 106,000 messages a second before, and 95,000 after. Those that did gave 53,000 before, and 78,000 twice after.

`survey/mixed-92` pays for its keys' room: its wait p99 was 15 to 26 s, and is now 31 s in the mean of six draws. Without the pacing, or without the quarter, two runs each had 18 to 24 s.
`churn-on-dishes` is still slower than at 4fefa38b.

The worst networks have a crash every second for ten seconds. No view settles meanwhile, so few sends get an outcome, and at 40% of capacity the backlog takes as long again to drain. No limit cures that.
`slow-drain` has thirty senders each begin one message of 60 kB at once. An idle sender may always seal one, so that is still 1.8 MB.

## What the whole set of trials then showed

| trial | fault | change |
| --- | --- | --- |
| `flood-on-satellite` | 15 of 83 draws failed, against 2 of 91, mostly by the urgent wait | With urgent messages, the horizon is a fade and two round trips on any path that is not ample. Of eight draws, 3 failed with only the wider condition, 1 with only the shorter horizon, and none with both. |
| `hunt-3520` | In one draw of 60 a heal never ended in time. The only child had crossed to a better tree, so no link held its sequencer back. | At most 64 KiB are numbered while a member is out of the tree. None of 162 draws then broke a ceiling. |
| `hunt-848920` | One draw of ten was 6.2 s late, behind a flush of 120 entries that were numbered after the verdicts. None of the baseline's 220 was over 3.5. | Meanwhile a congested path also gets only the share that it has beside keys. Ten draws then kept the ceiling, which is too few to show that this is the cure. |
