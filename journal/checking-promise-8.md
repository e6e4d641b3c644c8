# Checking promise 8 and the store from outside

**The problem.** The register, receipts, gaps and the store made new promises, and neither outside checker judged any of them. Sixteen rules were added to `outside/`, and
[docs/promises.md](../docs/promises.md) lists them. Their writer, a model, had written none of that code. It read parts of it, and mended the faults below, so those fixes have had no independent check.

## How the rules were added

| option | verdict |
| --- | --- |
| Puts and wills in the existing groups | A will is a message that no client sent, and keeps its node in the group. Most older rules would have needed an exception. |
| A group of their own, with their own lines in the record and their own draws | Chosen. No older rule changed, and each seed plays the faults that it did. The order of puts among plain sends is not judged. |

A copy of [the frozen checker](promise-runs.md#against-the-frozen-list) got the same load and rules, and three networks of eight nodes: *plain* (80 ms, 1% loss), *busy* (40 ms, 400 messages a second) and
*clocks* (400 ms, 3% loss, and each start up to 400 days wrong). Besides its own faults they play a power cut while a site is away, a blackout, every disk emptied in turn, a polite rolling restart,
a crash loop, and leaves at the instant of a heal.

## What was wrong

| fault | seen | cause and fix |
| --- | --- | --- |
| `caught_up` came before values that a member held | 9 of about 160 joins in two runs | A member that had once caught up said so for ever, whoever joined beyond it. The echo now names its view and its members (X6). |
| `caught_up` came before any view | 6 of the same | It was that of the membership that was ending. |
| An old disk fired a will that had been discarded | 4 wills | A release left no trace in the group. It now writes a later claim (X9). |
| A put was `stored`, then `refused`, and spread | 2 puts | Only the protocol's refusals were turned into `unknown`. All outcomes now pass one place. |
| After a resignation no will went out | found while reading for the last | The node's own client was put out with the others, and never joined again. |
| A client that left and joined during a rekey got no `rejoin` gap for the new membership | 2 of 1,100 returns | A last view of the old membership used it up. |
| Quiet groups were not `proved` | 71% of deliveries in part of one episode, with no cap on any link | Congestion lowered the rate of signing, which no document said. O7 now does, and favours the quietest groups. |

**A fix that was not enough.** Naming only the view in the echo left one false `caught_up` in 151 joins. The likely cause was a branch that was out of the tree as the echo passed. With the members named too there was none in 162.
The truth takes longer: at 400 ms the median from first view to `caught_up` went from 0.7 s to 3.6 s. Each view now also costs an offer each way on each edge, in groups that use the store; that was not measured on thin links.

**The checker's own mistakes.** It took a gap from an earlier stay in the same view for a false one. It wanted a gap at once for a member that a view listed and that never installed it, which only the next change can show.
It dated a claim's end from a release that came after SIGTERM. And it once ended a record 0.5 s before a restarted node fired its wills; it now waits for them.

## The runs

Every seed was drawn afresh. The runs shared two to eight cores of a busy machine. "Frozen" is the unchanged checker, and "extended" its copy.

| code | checker, seed | sends | slowest split, heal | broken |
| --- | --- | --- | --- | --- |
| `6713cf8b` | frozen, 11909 | 127,657 | 3.2 s, 5.3 s | none of its own; by the new rules, `proved` |
| `9b580c99` | extended: plain, 4091 | 22,036 | 4.0 s, 5.0 s | `caught_up`, the `rejoin` gap, `proved` |
| `9b580c99` | extended: busy and clocks, 61482 | 136,761 | 3.8 s, 7.8 s | `caught_up`, the `rejoin` gap, discarded wills, refused puts. Two refusals came 1.0 and 1.1 s after their `hold_ms`, amid 3.4 s of waits for a core |
| the fixes, with the view alone in the echo | extended: plain and clocks, 24264 | 35,356 | 3.1 s, 6.0 s | `caught_up`, once |
| all the fixes | extended: busy and clocks, 27987 | 147,664 | 4.2 s, 4.8 s | none |
| `ebbbb06b` | `outside/check --nodes 12 --rate 150 --mixed`, 1881 | 60,478 | 3.0 s, 4.7 s | none |
| `ebbbb06b` | extended: 12 nodes at 500 ms, 33512 | 12,927 | 3.2 s, 4.4 s | three wills had not fired when the record ended too soon |
| `52b04b2e` | frozen, 83207 | 130,252 | 3.5 s, 5.2 s | none |
| `f54ff580` | extended: all three, for under four minutes, 57119 | 83,972 | 3.0 s, 6.0 s | none |

The short tour of `outside/` passed eight times of eight, and `./harrow demo` once.

**Left as it is.** Under steady puts and further faults, a restarted node mostly fired its wills within 22 s, but twice took 51 and 77 s. The likely cause is that it waits for a moment at which it is fetching nothing.
Nothing here tried MQTT, a hostile member, or a real loss of power.
