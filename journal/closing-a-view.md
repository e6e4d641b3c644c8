# Closing a view's receipts

**The problem.** In a run of `storm-4000` on machines, nodes logged one in eight of the sends that took over 2 s, with its stages and with what gave its outcome. Sends that a client made again are not among them.

| outcome given by | sends over 2 s | of them in the run of crashes | mean ms from the sender's install |
| --- | --- | --- | --- |
| a total in its own view | 66,000 | 6,300 | |
| the install (A4) | 17,000 | 5,200 | 0 |
| the next view's first total (A5) | 27,000 | 17,200 | about 1,400 |

A busy group has 0.5 to 0.8 s of sends unproved at any moment. An early install carries only the sums that the root has had, so every change of view, a mere merge too, left those sends to A5.
That proof needs all of the next view: each newcomer, however cold, and each member that dies next. With a view every second or two, one send waited through three.

**The floor** is the wait that such a send would have had with no change of view, since its sums were already on their way.

## The options

| option | result |
| --- | --- |
| Tags in early answers | Not built. They would prove only what was numbered half a second before the decision, and make every answer longer. |
| Sums that leave out a suspect child | Not built. It helps only a loss, and the sequencer's window would stop counting a member that has merely faded. |
| Fewer merges, by gathering returns | Not built. It delays heals, and a loss would still strand the same sends. |
| **The old view's sums go on after the decision** (A11) | Kept. It needs no new frame, and the evidence is A4's. |

Nothing becomes *stable* by a total of the movers alone. A member whose flush fails stays in the old view, and may have to serve those entries to the side that was lost.

## What it gains

[`churn-144.toml`](results/churn-144.toml) on the simulator, seeds 2 and 3, before and after this change alone:

| | before | after |
| --- | --- | --- |
| sends over 2 s that were open at the install | 846 | 112 |
| all sends over 2 s, without those made again | 1,303 | 537 |
| wait p99, ms | 3,226 and 2,301 | 2,782 and 2,448 |

The p99 of seed 3 is that of the sends made again after its root crashes, which this does not touch. The price is one more acknowledgement and total on each edge for each view. Views without slack pay nothing.

On 260 machines, two runs of `storm-quarter` without it had about 3,800 and 2,600 such sends from its run of crashes on, and one with it had 180. That build had [other changes](collector-pauses.md) too.

Of 15 networks of the survey, none broke a promise or left a member out, before or after that day's changes to the protocol. The p99 rose by over 10% on four, by up to 60%, and fell by over 10% on three, by up to 35%.
On the one that rose most, the rule below gave the groups other roots. That made its p99 16% worse under one seed, and 14% better under another.

## A joiner that takes the root

120 joins at once took 5 s on machines that were 40% idle. We had guessed at a timer. The simulator showed the same once the group had [45 small sites](results/mass-join.toml): some joiner's site ranked better than the root's, and it took over.
A joiner's call is not early, so the whole group stopped, and a third view often followed. A joiner without a label now stands aside in a group that is in use (T1), as it already did under pressure.

| seeds 1, 2, 3 | before | after |
| --- | --- | --- |
| slowest heal, s | 4.4, 5.7, 5.6 | 3.3, 4.0, 3.6 |
| wait p99 of the sends that were hit, s | 3.9, 4.4, 4.5 | 3.1, 3.2, 3.9 |
| sends made again | 29, 21, 18 | 0, 1, 0 |

Two merges remain, of about 1.5 s each at these round trips, since the first call goes out before the last joiners have found the group. 120 leaves still take about 2 s, of which 0.8 is the leavers' wait for their own outcomes.

## What is left

- **Sends on a side that has lost its sequencer** still wait for a proof in the new view, and then for their second try. That proof needs a tag from everybody after the install, so only an `unknown` that says less could be sooner.
- **Verdicts.** After the valleys were cut off, roots decided a median of 0.1 s or less after their last verdict. Those that took over 1.7 s were mostly starved.
- **Ordinary calls.** 11% of losses, weighted by members, had no prepared view that fitted. Such a call adds 0.4 to 0.8 s. Those that we looked at followed a second fault.
