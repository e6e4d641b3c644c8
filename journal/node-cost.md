# What a wake-up, a packet and a start cost

**The problem.** `relief-300` fills its machine, so its waits are for a processor. A node cost 0.086 cores, with a flat profile. The aim was to halve
the cost of each wake-up, packet and delivery without changing what the protocol does. **That was missed by far:** the changes that were measured save about 8%.
This page says where the time goes, and which larger ideas failed.

## The measure

`lab/scripts/node-cost` runs 32 real nodes on four cores, each with the groups and deliveries of a node of `relief-300`, and gives the variants to the nodes in turn.
The cores were those of a virtual AMD EPYC without hardware counters, whose other cores were full. Each figure is one run.

A cheaper node batches less and wakes more, so its processor time alone hides a gain. Our first comparison showed none for a change that saves 7%.
A fit over the nodes of one run explains each to within 2 or 3%:

| | µs |
| --- | --- |
| a sleep, with all that is cold after it | 385 to 470 |
| a packet, in or out | 19 to 23 |
| a delivery | about 14 |

So a sleep costs as much as twenty packets. Gains under 2% below are within the noise.

At `564a5c32`, by async-profiler, in percent of a node:

| by step | | by kind of code | |
| --- | --- | --- | --- |
| receiving, of which delivering is 10 | 34 | Harrow's own methods | 34 |
| sending | 21 | the JDK's collections and streams | 19 |
| the groups' turns | 16 | the kernel | 17 |
| the client's socket, of which JSON is 3 | 10 | channels, buffers, segments and parking | 11 |
| sleeping and waking | 9 | ciphers and hashes, with their calls | 5 |
| compiling; collecting | 2; 1 | tables of interfaces, from Harrow's methods | 3 |

The simulator runs the same traffic under the same compiler for 0.02 cores a node, with its checker, where the real engine took about 0.065.
There the code never goes cold.

## What each change gained

| change | by itself |
| --- | --- |
| The cipher's copies through one direct buffer; no `ThreadLocal` or `ScopedValue` in a real node; one libsodium for all nodes of a machine | Not run against its parent. Opening a packet fell from 4.6 to 2.8% of the profile, and sealing from 2.3 to 1.4, but there were fewer packets by then. |
| Private collections declared as their class (`ConcreteFields`); `recv` and `send` for clients; idle lanes that answer from their own fields; a pair key as one object | 6.7% together. Writing to the client fell from 3.4 to 1.6% of the profile. The others were not timed apart. |
| The places of all neighbours remembered, and a few copies fewer | 1.6% |

A simulated run with loss, a split and a crash gave the same report before and after each of the last two rows.

## What gained nothing

| tried | steady cost |
| --- | --- |
| compact object headers | 1.02 |
| the parallel collector, which copies depth first and so keeps a link's objects together | 0.99 |
| denser code: no continuations, and less alignment | 0.99 |
| a young generation of 1 MB | 0.99, and four times the collecting |
| no AVX | 0.97, 1.03 |
| huge pages for `malloc` | 1.00 |
| no fence after a native call (`UseSystemMemoryBarrier`) | 1.01 |
| inlining up to 50 bytes; up to 70 | 0.99; 0.96, with 1.2 s more until warm |
| no inlining, to check the measure | 1.29 |

**Prefetching.** Two thirds of the samples in compiled code fall just after a load, and a load from memory takes 160 ns here. So we expected much from fetching
a cycle's working set at once. A preloaded library sampled the loop's instructions and registers, and read all those lines at each waking.

| read at each waking | lines | which takes, µs | steady cost |
| --- | --- | --- | --- |
| code | 3,500 to 6,500 | 40 to 70 | 1.00 to 1.01 |
| old objects | 4,800 | 36 | 1.02 |
| those, classes and C's heap | 7,500 | 95 | 1.04 |
| all of it | 15,000 | 140 | 1.03 |

It saves what it costs. With all of it fetched, compiled code was still about three times as slow as in the simulator. Our guess is the branch predictor, which nothing can load.

## The optimising compiler, again

| | own thread | the price |
| --- | --- | --- |
| tiered, as the JVM has it, after 100 s | 0.65 | 25 s of processor time by then, for 12. It was still compiling at 0.065 cores, in 147 MB. |
| the same with little inlining and no unrolling | 0.72 | 14 s for 11.6; 0.009 cores; 111 MB |
| C2 for the hot packages during the drill, plain C1 for the rest, no profiling code and no speculation | 0.90 | a start of 6.8 s for 3.7, and 0.012 cores of compiling after 13 s of traffic |
| that with speculation; with more inlining | 0.87; 0.80 | 7.2 s and 0.010 cores; 7.6 s and 0.029 |

The last two rows exclude C2 by a directives file, put tier 3's thresholds above tier 4's, and profile in the interpreter (`Tier0ProfilingStartPercentage=1`).
Their run had a wait p99 of 3.8 s without any fault. The second row repays within minutes, so it ships as `jvm/long-lived.options`, which is off.
The cache's method profiles were not tried again. Code that is compiled ahead of time and shared is still the one large step left, and it needs another compiler than the JDK's.

## The start

The drill ran beside the node. On a full machine it was still running after the groups had formed, and a cold member slows all its groups.
It now ends, with its compiling, before the node listens. On idle cores a node is ready after about 1.2 s, for 0.3.

| | processor time of a start, alone | compiling in the first 3 s of traffic, the first split and the first heal, ms |
| --- | --- | --- |
| the drill first | 2.2 s | |
| one compiler thread for two | 1.9 | 47, 54, 36 |
| six groups for three, ample uplinks, a status; every class of a node in the cache | 2.3 | 28, 24, 8 |
| **no thresholds by package,** whose matching was 7% of a start | **2.2** | |
| three rounds of faults (not kept) | 0.3 more | 23, 9, 8 |
| that, and compiling five times later (not kept) | 0.4 more | 33, 20, 17 |

Much of a fault's compiling was for the status, which the lab asks of every node half a second after a new view.
With the drill first, the wait p99 of the whole run fell from 7.6 s to 1.3, though half the nodes of the slower run carried a profiler.

Forming within 15 s allows 300 nodes on 32 cores 1.6 s each. Among others a warm start takes about 3 s, so **that bar is missed.** We chose warmth, since one slow second costs more.

## Nodes that interrupt each other

A packet wakes its receiver, which may take the sender's core in mid-cycle. Under `SCHED_BATCH` it waits, so the launcher now chooses that. The evidence is thin: single runs in turn, on a busy machine.

| | without | with |
| --- | --- | --- |
| 32 nodes with room to spare: wait p50 and p99, and p50 in the first second | 202, 914, 645 | 210, 968, 362 |
| 39 nodes that fill their cores, the lab under it too: wait p50, cores | 284, 0.076 | 210, 0.068, and one heal of 3.3 s |
| three nodes at 2,000 a second: median confirmation in ms, twice | 1.9, 1.1 | 1.1, 3.5 |

## A flood

Three nodes on loopback spend about 10 µs on a delivery of 256 bytes: 17% in the kernel, 21% on ciphers and hashes with their copies, 15% in collections, 7% on JSON and 6% in the collector.
C2 and segmentation offload together gave 8. Twice Corosync's rate needs under 4, and a compact framing could save only JSON's share, so it was again not built.
At 60 KiB the kernel has 30%, and ciphers and hashes 17%.

A flood that was held for 9 s did not sag: 91,000 a second in its last two, against 85,000 in a short one.

At `71670903`, three members raced Corosync on four cores of a full machine, three times in turn. Harrow's leads were 0.82 in rate (66,000 a second, at worst 58,000),
0.46 in the median at 2,000 a second, 0.64 in processor time in a flood, and 1.10 in that at 2,000 a second. The aim was 2 for each, so all are missed.
One sender carried 44,800 a second by the socket, 40,600 by the library and 37,800 by `pub`, in one run. [The earlier figures](client-path.md) are from eight idle cores, and cannot be compared with these.
