# Slow members, and windows that outlast them

**The problem.** On 260 machines, groups never caught up after a fault, and 283,729 messages were sent again. Among six simulated groups on slow processors, a backlog took 11 s to drain.
A member on 100 kB/s made a busy pair wait 32 s, and its leave left their sends `unknown`. How much of that was the windows' doing?

All figures are from the simulator, and from one run each unless a count is given.

## Where the windows were not the cause

| wait p99, s; before forwarders were placed | as it was | without the limit, the senders' memory shares and their ceiling |
| --- | --- | --- |
| `hot-valley`, seed 1 | 22.6 | 25.9, and two deadlines broken |
| `hot-300`, seed 1 | 9.0 | 13.7 |

Most held sends there were held for overload, which made the windows look guilty. But a relay's processor was full, and without windows the same backlog waited in the flushes.

## Where they were

Two scenarios have delay and no shortage: 40 members in two sites, whose processors stall for up to 450 ms (*lag*) or 300 ms (*churn*) about every 200 ms.
*Lag* has 1,000 messages a second and a crash every 4 s. *Churn* has 600, and a crash every 2 s.

| | wait p99, s | sent again |
| --- | --- | --- |
| *lag*, before | 21.4 | 2,864 |
| with changes 1 to 3 | 12.5 | 3,880 |
| with 4 too | 8.9 | 131 |
| with no windows | 13.9 | 4,559 |
| *churn*, before; with the batching clock and placed forwarders | 27.4 | 10,638 |
| with all changes | 10.5 | 1,658 |

In the last run no window held anything for long, and the rest of the wait is views. The run without windows shows how far draws differ, so the step from 12.5 to 8.9 proves little. Changes 1 to 3 were not measured apart.

1. **An ample path has a horizon of 3 s.** Its delay comes from batching and from other groups, so a limit that shrank whenever that passed 1.8 s went on shrinking. This replaces an allowance for the tree's height.
2. **A presumption is not a measurement.** A late entry scaled the *allowed* rate, which was a share of the uplink. One late sample thus fixed a limit of 587 kB on a path that carried 10 kB/s. That was the slow drain among six groups.
3. **An ample path does not start again from 64 KiB** after an unsettled view, or stop there while a member is out of the tree. It goes by what was measured.
4. **A sender's earned memory outlasts a view.** `Pending` kept a second account of shares, which began from nothing in each view. `Admission` now has the only one.
5. **Any view that the old sequencer makes lets senders seal anew** (V22), and not only an early one. The thin member's leave left 17 sends `unknown`, and now none.
   A first form forgot that a sender may come from an earlier view than the root's, and delivered a message twice after a pause of 1.1 s. `PreparedViewTest` has that case. The Spin model still covers only early calls.
6. **A sender's window follows the delay of its way up.** On 128 kbit/s it had sealed 200 kB at once, and then nothing for 14 s.
7. **A flood's excess is refused at once** ([B840](bugs/B840-default-hold-waited-in-vain.md)).

*Cost:* with the clock and the placing, `hot-valley`'s p99 was 2.7 and 1.9 s on two seeds, against 2.2 and 1.8 without these changes, and its slowest splits were 0.3 to 0.5 s longer.
Sends hardly ever waited for the limit in the new runs, so that may be luck. Two seeds cannot say.

## Six real nodes, one with 2% of a core

This is the load of [B545](bugs/B545-starved-root.md), with 52,500 messages. With the batching clock, the placing and these changes, five runs of five on the native program missed none, and their longest waits were 6 to 20 s. One on the JVM missed none either.
With early forms of these changes alone, three runs of four on the JVM missed over 6,000, and one run without them missed none. The machine was full, and the slow node was short of processor time under any window. So the cure is probably not the windows'.

## Tried, and not kept

The ceiling that a sender takes when a view ends with much unnumbered looked like a second collapse. It was not reached in *churn*, and on a thin uplink it still earns its place.

| `StarvedMemberTest`'s thin sender, three draws | `unknown`, of 12,000 |
| --- | --- |
| half of what the view numbered, as kept | 1,260 to 1,914 |
| half of what was sealed | 2,130 to 2,771 |
| only the rule of change 6 | 2,385 to 2,971 |

A horizon from the least measured delay was not built. Under lasting overload that delay drifts up to the horizon itself, and a minimum over 10 s follows a filling machine too late.

## What is left

There is still no single window. `Flow` keeps four bounds for thin paths, and `KeyPause` and the link's window for a starved peer remain. A member that cannot keep up still sets its groups' pace (B545), since `stable` needs it and a flush must stay short.
