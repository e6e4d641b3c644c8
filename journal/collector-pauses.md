# The collector's pauses

**The problem.** In `storm-4000` a few members were put out of their views in calm periods, and came back a second later. All of that run's needless views came from them.
We had guessed at searches that gave up, at storms of handshakes and at the machines' tunnels, and the simulator showed none of it. It has no collector.

A run with every collection logged settled it. **Each of the four verdicts in a calm period fell on a full collection of 0.7 to 1.0 s** at its victim, whose live heap was only 11 to 22 MB.
On a core of its own such a collection takes tens of milliseconds. Here it shared a slow core with three nodes, the lab and a tunnel, and the host withheld more.

A node made 16 of them in 330 s, of 55 ms on average. So a group of 300 had a member in one for most of the time, and its receipts waited for that member.

**Why there were so many.** The runtime's policy balances the processor time of young and full collections.
It lowered the age of promotion to one, so every message that was awaiting its receipts became old. It also collects everything whenever the young pauses add up to twice a full one.

## The options

| option | verdict |
| --- | --- |
| A fixed, larger heap | Every node would pay for the few that are starved, and `relief-300`'s bar is 70 MB. |
| Warn the peers before a pause | It needs a new frame, saves the views but not the waits, and gives a member a way to stall. |
| Compact the old generation in place | Not tried. It spares the page faults of a copy, but walks the heap more often. |
| **Spend memory in proportion to the pauses** | Built, as `CollectorPolicy`. |

The recent young pauses say how dear a pause is now. The garbage that may lie in the old generation, and the space for new objects, follow them. A node on a quiet core stays as small as before.
A starved one grows, and makes its full collection when its pauses have become short again. Messages die young, since an object must live for a second or two to be promoted.

## What it gained

**The question.** Does that policy remove the pauses on those machines, and what does it gain by itself? One large machine collects ten times as fast, so the quarter storm was run with and without it.

Each column is one run on the same 260 machines, under seed 6128, with extra log lines. They ran in the order second, third, first. The host withheld up to half of some cores, and not evenly in time.

| | without | with | with it, and with later changes to receipts, cold nodes and the clock |
| --- | --- | --- | --- |
| full collections of a node | 20 | 0.5 | 0.4 |
| a node's time in all collections, s | 2.0 | 0.8 | 0.8 |
| pauses over 100; 200; 400 ms | 1,792; 307; 19 | 768; 196; 20 | 394; 57; 1 |
| wait p50, ms | 555 | 522 | 500 |
| wait p99, ms | 2,342 | **2,949** | 1,752 |
| calm wait p99, ms | 1,527 | 1,936 | 1,150 |
| waits over 2 s after the cut; the heal, % of all | 0.35; 0.35 | 0.33; 0.17 | 0.20; 0.11 |
| the same after a valley's restart; in calm, which is mostly the start | 0.32; 0.12 | **0.66; 0.54** | 0.16; under 0.02 |
| largest node, MB | 91 | 112 | 105 |

So by itself it took 6% off the median and halved the pauses over 100 ms, but **that run's p99 was worse,** all of it on nodes that had just started.
Their young pauses reached 0.8 s. The space for new objects grew to 24 MB at once, and what a starting node builds was copied four times before it was old.
The third run had the same policy and did not show this, so the host may be the cause. We still halved that space's limit, and promote after one or two copies. That change was not run by itself.

**What is left.** A machine that is starved for many minutes will reach its 96 MB of garbage and pause as before. No run was long enough to show how often. The JVM's collector was not changed.
