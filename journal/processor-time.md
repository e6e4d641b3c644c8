# Where a node's processor time goes

*Partly superseded by [the second timing layer](timing-layer.md), which replaced the links, the mending of trees, spreading and admission. The rule numbers below are those of ebea54a and before.*

**The problem.** `relief-300` has a wait p99 of about 700 ms with real processes. On the simulator, where
time is free, it was 534 (seed 201, tick of 14 ms). The p99 lies on a knee: it is the 3,380th slowest message, and
the faults catch about that many. So the count of messages over 500 ms (`--detail`) is given here too.

## The profile

`perf record -a -g` with frame pointers, over 300 nodes on a machine that had other work. Two thirds of a node is
compiled Java, with no method above 2%; 15% is the kernel, 8% the JVM and 5% libsodium. In the 1.5 s after a fault,
roll calls add about 2.7 cores to a steady 15, and compiling adds 0.5. A quarter of a roll call is X25519. The next
largest parts were the scout's list, the roster's digest, the view's JSON and its line in the log, at 6 to 8% each.

## The steady cost

The variants ran side by side in one run of 96 nodes (four sites, 15 groups of all, 700 messages a second), chosen by
`--node-command` from each node's name, so that other work on the machine fell on all alike. Figures are thousandths of a
core for the median node over 30 s, and compare only within a row. The first run had no ahead-of-time cache.

| run | as it was | variants |
| --- | --- | --- |
| 1 | 32.6 | **huge pages 27.1**; more inlining 31.9; 2 MB young 33.4; no periodic JVM threads 32.3; C2 55.3 |
| 2 | 37.3 | **huge pages 31.7**; with the changes below 31.9; those without huge pages 38.4 |
| 3, 4 | 31.9, 34.6 with huge pages | the changes below 30.6, 34.3; and more inlining 30.3, 33.2 |

**Huge pages** save 15 to 17% for 4 MB, and are on. [They were dismissed before](jvm.md), with 12 nodes. They need
transparent huge pages set to `madvise` or `always`. The heap's bound under a flood was not measured again with them.

**The changes to the code** encode a delivery's opening once for each view, copy to native memory less often, receive
datagrams in batches and look fewer members up in an install. Together they save 0 to 4% of the steady cost, which is
within the noise. What they save in a view change was not measured alone. A simulated `relief-40` gives the same report.

## Resting inflated round trips

A busy node sleeps until its next tick without watching its socket. The simulator does not. With that rest put into it,
the median split went from 813 to 854 ms and the p99 from 534 to 564. With the rest, but each datagram given its true
time of arrival, they were 811 and 541: late reading had counted as round trip, and so lengthened every deadline.
A node now takes the kernel's time for each datagram, and discounts its own rest (`udp.Rest`). Never resting
also shortened the median split, by 70 to 80 ms with real processes, but cost 16 to 21% more processor time.

## The tick

Real processes on one 32-core machine, in turn, seed 204, one run each. *Stolen* is seconds that its processors
waited for their host. All rows but the first and the fifth had the drill, described below.

| | wait p99 | calm p50 / p99 | over 500 ms | cores | packets/s | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| before, 14 ms | 824 | 292 / 552 | 7,414 | 0.047 | 363 | 60 |
| 14 ms | 743 | 291 / 453 | 6,600 | 0.039 | 366 | 2 |
| 10 ms | 716 | 263 / 409 | 6,387 | 0.051 | 411 | 65 |
| 8 ms | 673 | 248 / 381 | 5,621 | 0.055 | 445 | 2 |
| **10 ms, as at 0395460** | 728 | 263 / 490 | 5,615 | 0.050 | 410 | 11 |
| 6 ms | 2,182 | 275 / 1,095 | 39,633 | 0.060 | 441 | 1,238 |

10 ms leaves room under the bar of 0.06 cores on a slower host. The simulator gives 495 for that seed and tick,
so most of the gap remained. Its cause was [found later](span.md).

## Wrong guess: cold code

I expected that faults were slow because their code was still interpreted. So each node ran a *drill* after its start:
six engines in memory, through splits, heals and a crash. It removed the slow messages of the first seconds of traffic
(calm p99 448 and 474 against 1,079 and 696, in a 42 s copy of the scenario). But in all three pairs of runs the
faults had *more* slow messages, by 2, 9 and 14%, and groups formed 2 to 6 s later. It was not kept then, [and is now](warm-start.md).

`-XX:+AOTCompileEagerly` shows the same pattern, even in a fault two minutes after the start. I did not find out why.
These are at 4e980cf, in turn on one machine:

| | seed | wait p99 | calm p99 | split p50 | over 500 ms | cores | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as it is | 205 | 1,162 | 900 | 1,355 | 25,382 | 0.045 | 891 |
| | 206 | 774 | 695 | 1,054 | 6,318 | 0.049 | 20 |
| | 207 | 743 | 665 | 1,066 | 5,538 | 0.052 | 2 |
| not eager | 205 | 721 | 655 | 983 | 5,569 | 0.049 | 6 |
| | 206 | 744 | 702 | 880 | 4,608 | 0.050 | 2 |
| sites flat up to 31 | 205 | 733 | 612 | 1,123 | 6,002 | 0.042 | 5 |
| | 206 | 993 | 643 | 1,112 | 19,175 | 0.044 | 655 |
| | 207 | 677 | 545 | 981 | 5,919 | 0.047 | 78 |

No run broke a promise or made a needless view. The calm p99 is higher than at 0395460 in all of them. A likely cause,
not verified, is that the starved start raises each node's pressure (L14), which then takes 12 s to ease.
