# What a node spends outside the protocol

**The problem.** A native node of the large runs took 0.058 of a slow core, against a bar of 0.025 and 0.017 for a C loop with like traffic. Its confirmed messages also waited mostly for rests.
We took 7% off a steady node and a seventh off a flood, and shortened the waits. **The bar is missed by far,** because nothing outside the protocol is large.

All real figures are from four cores of a virtual AMD EPYC whose other cores were full. Compare only within a table.

## The profile

`perf` on `lab/scripts/node-cost`, at `40e7adce`. A node took 0.050 cores, for 88 sleeps, 853 packets and 749 deliveries a second. A fit gives about 230 µs to a sleep, 25 to a packet and 12 to a delivery.

| percent of a node | steady | a flood of 256 bytes among three |
| --- | --- | --- |
| the protocol and the JDK's collections | about 57 | about 25 |
| the kernel | 16 | 26 |
| ciphers and hashes, with their calls | 9 | 14 |
| clients and their socket | 7 | 10 |
| the collector | 4 | 15 |
| copying | 3 | 6 |
| the loop, parking and the C library | about 4 | about 2 |

No method has 2% of the steady profile. Its samples lie just after loads, at the first touch of each group's objects in a cycle.

**The roofline.** The kernel and the ciphers alone are 0.012 cores of the steady node. In a flood they are 3.3 µs a delivery, and twice Corosync's thrift allows 2.9 to 3.4 in all.
So that bar needs segmentation offload, which [stays off](quarter-runs.md), and nearly no other work.

## What each change gained

| change | by itself |
| --- | --- |
| The start of the heap in huge pages (`HugeHeap`) | 2.6% ± 1.3, by collapsing the pages of running nodes and comparing each with itself. With 32 MB kept, which all figures here have, the largest node grew from 61 to 72 MB. The bar is 70, so 24 are kept. |
| `memmove` for the runtime's loops (`NativeCopies`) | Copying fell from 3.1 to about 1.7% of the steady profile, and from 6 to about 3% of a flood. |
| A young generation that grows to 48 MB under pressure, and never shrinks below 8 MB of new objects (`YoungSize`) | A fixed 64 MB took a flood from 9.9 to 9.1 µs a delivery, and a deep one from 11.8 to 8.9. The collector fell from 3.6 to 2.7% of the steady profile. A flooded node is 25 to 30 MB larger. |
| One `sendmmsg` for a poll (`BatchSender`) | 9.1 to 8.8 µs in a flood, in one run, which is within the noise. It is meant for a tunnel's program, which each packet could wake in turn. That was not measured apart. |
| Bouncy Castle's SipHash may be inlined | About 0.5% of either profile. |
| **All of them** | Steady: 0.933 and 0.936 of the old cost, with both builds in one run, twice. A flood: 10.5 and 10.3 µs to 8.8 and 8.8, in turn. |

Only the links' last step of a poll is batched. Beats from within a long cycle (L20), and answers to handshakes, would otherwise wait for work of unknown length.

Against Corosync, Harrow's leads were 0.68 in rate, 0.56 in a flood's processor time, 1.45 in that at 2,000 a second and 0.92 in the median there, in one run at `40e7adce`.
At `42cc4270` they were 1.27, 0.89, 1.67 and 0.98, as medians of three. **Corosync itself was a fifth slower that time,** and the later commit also has the protocol's changes. Every bar of 2 is missed.
At 2,000 a second, nearly two fifths of the time goes on waking another core, and at 100 a second the median is still twice Corosync's.

## The clock

A confirmation passes a dozen rests. On 160 simulated nodes, four to a core, a fixed interval of 10 ms gave a median wait of 266 ms at 50% busy, 20 ms gave 324 at 41%, and [the clock](one-clock.md) 360 at 37%.
Two things were wrong with its law. It weighed a node's children, though a head delays its whole site. And it let slow leaves rest longest, though a confirmation waits for the slowest: one rested 98 ms on a machine that was 72% busy.

| one run each: wait p50, p99 in ms; cores busy | speeds within a factor of 2 | within a factor of 5 |
| --- | --- | --- |
| before | 396, 725; 47% | 438, 790; 52% |
| half the price, as a control | 324, 583; 53% | |
| all members below count | 354, 625; 49% | |
| and packets for a peer at `LOW` gather for 15 ms, not 5 | 358, 578; 48% | 426, 760; 53% |
| and no rest over 24 ms while the machine has room | 329, 544; 51% | 371, 718; 55% |
| and room up to 78% | | 343, 695; 56% |
| half the price beyond 25 ms, room up to 72%, and a steeper price after that | | 374, 681; 55% |

The hard limit of 24 ms made a leaf with cycles of 3 ms count as short of time, so it became a lower price. The steeper price was to make even a root rest on a full machine.
So this is mostly a move along the same curve, and about two points of a core better than lowering the price.
An overloaded `storm-96`, cut to 36 s, stayed as bad as it was: p99 27 and 27 s before, 23 and 29 after, with two late views before and three after in the second seed.

**That was too bold for hot sites.** In `hot-valley`, whose cores are 74 to 81% busy, it added a point of load and saved nothing in the tail. Seed 614 had a p99 of 14.4 s with it, 9.1 without, and 10.4 as built; seed 619 had 24.8 with it and 23.4 as built.
**As built,** the new law holds up to 50% busy, the old one from 65%, and a blend between. The table was not run again for that.
Seed 614 had 1.8 s at `c122eb14` and 4.0 at `42cc4270`, so most of that loss has another cause. Its slowest sends wait 17 to 19 s to be numbered. Dropping what `Limit` learns from an overdue view changed nothing. A trace shows one convoy node rooting about 19 groups on the busiest core.

**On one large machine no gain in the median showed.** `node-cost`'s shallow trees went from 204 to 214 ms at `40e7adce` to 218 to 228 at `42cc4270`, which also numbers in rounds. The p99 went from 391 to 473 to 345 to 417.
A node slept twice as often, and took 0.049 to 0.053 cores for 0.054 to 0.055.

## Ticks that are aligned within a machine

The nodes of one core poll on a common beat of 20 ms, the first node 2 ms ahead of the others.
With 16 real nodes pinned four to a core, aligned and other cores in one run and then swapped, a draft cost 8 to 9% less for like work. We suppose that the later nodes find the code warm.

We expected shorter waits too, since the hop down to a node of the same machine is then free. But the hop back up takes a whole beat, for half of one.
In two simulated seeds the p50 was 367 and 379 ms for 350 and 384, and the p99 600 and 652 for 543 and 624. The simulator charges nothing for cold code or for bursts.
With the others only 0.2 ms behind, the p50 rose from 377 to 456. They probably polled just before the first node's packets came.

So machines decided. `relief-300-wide` ran calmly for 35 s on 75 of them, at `c2e94ed7`, off and on in turn, once for each of two seeds.

| seeds 81; 82 | off | on |
| --- | --- | --- |
| wait p50, ms | 376; 364 | 348; 337 |
| wait p99, ms | 918; 694 | 655; 614 |
| machines busy, % | 43; 43 | 44; 40 |
| the busiest, % | 82; 84 | 77; 76 |

Rounding also shortens a leaf's 25 ms to 20, which may be part of that gain. In the simulated `hot-valley` aligning took the p99 from 10 and 23 s to 20 and 27, which may be its chaos.
**As built, only a machine with room aligns.** Seed 614 then has 10.1 s. The runs above aligned at any load, and had the bolder clock, so the busiest machine may lose its gain.

## What gained nothing, or was not built

- `-Xmn2m`: nothing. The collector makes no space under 4 MB.
- One address for the code of all nodes: 2.4% ± 1.8. It is not worth the randomisation.
- Huge pages for the classes' tables too: about 2% more. They lie beside writable data in the image, so they would have become writable.
- Expanded AES keys: expansion is 1% of a steady node and 2.6% of a flood. Each key would take 512 bytes outside the heap, which are as cold as the rest.
- Sealing in place: `NativeCall` already [copies once each way](delivery-cost.md), and all copying together is now under 2%.
- A bare `nanosleep` and `poll` in place of parking and the selector. They are 4 to 5% of a node at the new clock, but some of that is only the first touch after a sleep. It would need a second, blocking way to call C.
- A larger young generation for steady nodes. With waits of 0.7 s most messages survive a collection, which then takes 7% of a node. It would cost another 16 MB or more.
- The other threads are 2% of a node, and 4% while views change.

## A stale size in `netcheck` (B1780)

`NarrowPathIT` failed once in four runs on the native program. A check within 4 s of the last counted as the same one, and showed the packet size of a path that had since shrunk.
A request now measures again if it comes over a second after the last. Two checks that were closer than that still shared one measurement, until [B2620](bugs/B2620-netcheck-repeats-an-old-size.md).
