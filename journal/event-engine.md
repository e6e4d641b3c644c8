# An engine driven by events, and what a node costs

**The problem.** Every poll gave every link, service and group a turn, so polls were kept 10 ms apart. Three nodes on loopback confirmed
after 24 ms. Real `relief-300` cost 0.074 cores a node and filled its machine, and `Pressure`, once raised, took up to 12 s to ease.

Unless stated, figures are single runs on five cores of a virtual AMD EPYC whose other cores were full. It had no hardware counters, and runs
of one build differed by a fifth. The *mix* is `relief-40` cut to 24 nodes, without faults, at 80 ms and 0.5% loss.

## What each change gained

| change | by itself |
| --- | --- |
| Only links, groups and services that are due have a turn; an interval of a 32nd of the round trip | Simulated `relief-60`, 41 s: wait p50 from 231 to 194 ms, and 377 packets a second for 244, in the same processor time (56 s for 55). Idle links, services and rations are now 2 to 3% of a real node |
| OpenSSL's SHA-256, which uses the processor's instructions | The hash fell from 2.0% of the mix to under 0.8%. Libsodium's takes 23 µs for 4 KiB, ten times the cipher |
| Lambdas, type switches and records' methods as plain bytecode (`cli.desugar`) | In the mix's profile, writing a header fell from 3.5 to 1.1%. Method handles, and the calls into the JVM that made each capturing lambda, had been about 4% and are gone |
| Those three and segmentation offload, three nodes on loopback | confirmed after 1.9 ms for 24; 56,000 messages a second for 29,000; but 184 µs a delivery for 77 at 2,000 a second |
| A young generation of 16 MB with larger survivor spaces, measured with some saved copies | 62,000 a second for 54,000, and 100 MB for 176 in a flood. Collecting had been 14% |
| The ahead-of-time cache mapped in place; picocli in it; the drill first, and two compiler threads | The node's own thread spends 0.61 s until its groups have formed, for 0.84 |
| No collection to unload code | removes one pause, of 150 ms, in the first seconds of traffic |
| No eager compiling on one or two cores | Four nodes on one core: 0.8 s of compiling each, for 4.9. In the first four seconds of traffic the median was 19 ms, for 1,091 |

## How much to batch

The interval is a 32nd of the round trip. It doubles for each further *d* of the time that the node runs or waits for a processor, beyond *e*.
Time that goes on full packets is left out, since batching cannot save it. The law has no state but that average, so it eases as the load does.

The mix on simulated one-core machines, four nodes to each:

| *e*, *d* | wait p50, p99 | packets/s | cores busy |
| --- | --- | --- | --- |
| ticks | 246, 1,214 | 465 | 60% |
| 15%, 10% | 235, 981 | 649 | 73% |
| 10%, 8% | 251, 874 | 525 | 64% |
| 6%, 6% | 280, 882 | 474 | 58% |

The first 49 s of real `relief-300`, on 32 cores with nothing else to do. Warming up is in these, and the verdict by beats is not.

| least interval; *e*, *d* | calm p50, p99 | cores | packets/s | machine busy | formed, s |
| --- | --- | --- | --- | --- | --- |
| 3 ms; 15%, 10% (the machine's first run) | 350, 1,348 | 0.093 | 319 | 94% | 38 |
| 6 ms; 15%, 10% | 311, 1,022 | 0.086 | 281 | 87% | 31 |
| 10 ms; 15%, 10% | 308, 1,139 | 0.080 | 303 | 82% | 30 |
| 3 ms; 6%, 6% | 308, 1,005 | 0.080 | 250 | 82% | 31 |
| 6 ms, a young generation of 2 MB | 311, 1,069 | 0.087 | 295 | 88% | 30 |
| 6 ms, no drill | 355, 3,229 | 0.092 | 356 | 93% | 18 |

So on a full machine a short interval buys nothing: what it saves at each hop is lost in waiting for a processor. The first choice, 15% and 10%,
batches too late on both kinds of machine, and 10% and 8% is what runs.

**On the whole of real `relief-300` the aim was missed.** With the verdict by beats and all else at `c4be371a`, a node costs 0.086 cores, against 0.058 at `4fefa38b`
in the same sitting and 0.074 before this work in another. The median of three p99s is 1,234 ms, against 1,065 and 1,970 ([all runs](../docs/performance.md)).
The machine settles at 88% busy, which leaves nothing for a fault. A machine of many cores shows little queueing until it is nearly full, so a node's own
lateness is probably too late a signal there. The next thing to try is the machine's idle time, as the kernel reports it. How much of the rise is beats was not measured.

## The roofline, and why the node is far from it

A node of `relief-300` wakes about 120 times a second, handles 600 datagrams and delivers 720 messages. A C loop with like traffic takes 0.017 cores.
The node takes four times that, and 85% of it is outside the kernel. No Java method has over 1.5%. The same message costs 15 µs in a flood, so
the likely cause is cold code: each JVM compiles a copy of its own, which the other nodes of its core evict before it next wakes. Nothing here changes that.
Code that is compiled ahead of time and shared between processes would, and would end the 2 s of warming up too. It was not tried.

JVM options, rotated among the nodes of six runs of the mix:

| | steady cost | compiling, s |
| --- | --- | --- |
| as they are | 1 | 1.5 |
| more inlining; less | 0.97; 1.06 | 1.8; 1.1 |
| a young generation of 2 MB | 0.98 | 1.5 |
| no AVX-512 | 1.00 | 1.5 |
| no huge pages | 1.08 | 1.5 |

## Wrong guesses, and what was not kept

- **That polling was the cost.** It was in the simulator. In a real node, the extra wake-ups and packets of a short interval cost more than it saved.
- **Segmentation offload** sent a flood with 62,000 system calls for 210,000 datagrams. But a virtual device passes a train on whole. A filter on packet length dropped a
  probe of the path's size together with the datagram behind it, and a capture reported packets of over 1,452 bytes. It is off unless asked for.
- **Expanding the GCM key once** saves 0.1 µs a call, in C, of 0.4 to 2.3. That is not worth 512 bytes for each key.
- **BLAKE2b** is under three times as fast as libsodium's SHA-256, and would have changed the wire.
- **Libsodium's check of a public key's order** takes 82 µs, and runs once for each device. Bouncy Castle's stays, so that both suites judge by the same code.
- **That a cold start passes for a congested uplink.** A trace showed no uplink limited. The nodes' own threads were simply starved by drills and compilers.
- **The optimising compiler for long-lived nodes** was not tried again.

## What quicker polls uncovered

In `FlushBeforeBulkTest`, only 1 seed of 60 had every key in time, for 20 before. A child behind a queue is suspected off and on, and a group that
had only a shared lead then numbered all that it had. With that mended, late keys are 66, against 150 with ticks.
