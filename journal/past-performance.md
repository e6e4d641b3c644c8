# Past runs on one machine

**This page was measured with the first timing layer.** The second is measured [on the simulator](timing-measurements.md) and [on real machines](real-machines.md).

[What the latest fixes cost](what-the-fixes-cost.md) is measured apart.

Times are in ms. Unless the text says otherwise, a figure comes from real processes on a 32-core virtual
machine that ran nothing else, and this repeats it:

```sh
./harrow lab run scenarios/NAME.toml --on netns --seed N --load F --detail --out DIR
```

**Figures are from e8de64d** unless another commit is named. Each ran once, and no run of that commit is left out. At load 1 every
scenario met its bars. `relief-300` kept every promise at five times its load, and at ten times with one seed of two: see [Capacity](#capacity).

![Wait p99 of each run: the baseline, the last three commits measured, and higher loads](results/wait.svg)

## On one machine

Seed 901, one scenario after another. No run had a violation, a missed message or a needless view. The last column is 2124e6a with seed 881, on the same machine.

| scenario | bar | result | before |
| --- | --- | --- | --- |
| `relief-300` | **wait p99** 1,800 | **595** | 528 |
| | calm wait p50 350, p99 800 | 264, 488 | 254, 490 |
| | split p99 2,500, heal p99 3,000 | 1,012, 932 | 1,014, 890 |
| | a node: 0.06 cores, 500 packets/s, 200 MB | 0.038, 359, 85 | 0.032, 327, 80 |
| `cascade` | wait p99 5,000 | 1,104 | 1,067 |
| `merge-storm` | slowest split 4,000, heal 5,000 | 3,201, 4,087 | 3,153, 3,971 |
| | an uplink drops 2% | 0.14% | 0.03% |
| `rekey-300` | a polite leave in 500 | 119 | 122 |
| | 32 DH, 16 signature checks | 19, and none | 19, and none |
| `satellite` | slowest split 5,000, heal 10,000 | 3,111, 3,986 | 2,876, 3,942 |
| `rough-links` | slowest split 5,000, heal 10,000 | 1,111, 2,594 | 2,047, 2,089 |
| `quiet-radio` | an uplink averages 50 kbit/s | 42 | 42 |
| | no view from a fade; slowest split 5,000 | none; 4,223 | none; 3,387 |
| `thin-uplinks` | none: one copy of a busy group fills 41% of every uplink | wait p99 2,622 | 5,907 |

The seed draws the groups, and 901 gives `relief-300` two fifths more deliveries than 881. On the simulator its seeds 1 to 3 give 510 / 466 / 459, as before.

`thin-uplinks` also ran in turn with f0ab217, on a second machine, with seeds 911 to 914. [The journal](thin-failovers.md) says what changed.

| `thin-uplinks` | f0ab217 | e8de64d |
| --- | --- | --- |
| wait p99 | 10,349 / 6,176 / 6,669 / 7,014 | 3,680 / 2,563 / 4,918 / 4,861 |
| wait p50 | 1,733 / 1,535 / 1,160 / 1,037 | 894 / 860 / 888 / 870 |
| slowest split | 2,400 / 2,554 / 1,984 / 1,798 | 1,261 / 1,609 / 3,600 / 1,221 |

On the simulator, with `--on sim` and each file's own seed, the cost of a view for 16 times the members may at most double:

| | `dh_mean` | `dh_max` | `packets_mean` |
| --- | --- | --- | --- |
| `rekey-75` | 5.3 | 18 | 6.0 |
| `rekey-300` | 6.2 | 19 | 4.4 |
| `rekey-1200` | 8.2 | 22 | 5.0 |

## Against the baseline

This was last run at 2124e6a. What has changed since concerns thin uplinks, trees without labels and the log, and `relief-300` has none of the first two.

`relief-300`: 300 nodes, 45 groups, 2,250 messages a second, four faults and their ends. The two commits ran in turn, with seeds 884 / 885 / 886, on a second and
slower machine, each from its own checkout. No run had a violation, a missed message or anything in `not_applied`. A bold figure misses its bar.

| | bar | baseline, 3eaf341 | 2124e6a |
| --- | --- | --- | --- |
| **wait p99** | 1,800 | **3,645 / 7,878** / 1,403 | 693 / 834 / 648 |
| longest wait | | 11,108 / 14,417 / 9,639 | 1,891 / 2,403 / 1,531 |
| calm wait p50 | 350 | 319 / 284 / 250 | 269 / 278 / 269 |
| calm wait p99 | 800 | **5,443 / 9,638 / 3,530** | 542 / 648 / 550 |
| split p99 | 2,500 | 1,834 / 1,398 / 1,294 | 1,132 / 1,445 / 1,170 |
| heal p99 | 3,000 | **4,822** / 1,152 / 1,053 | 1,093 / 1,015 / 1,054 |
| needless views | 0 | 0 / **7** / **5** | 0 / 0 / 0 |
| cores a node | 0.06 | **0.070 / 0.074 / 0.075** | 0.049 / 0.046 / 0.049 |
| packets/s a node | 500 | 425 / 455 / 465 | 363 / 356 / 367 |
| largest node, MB | 200 | 81 / 86 / 81 | 83 / 86 / 84 |
| machine busy | | 82% / 80% / 79% | 52% / 52% / 52% |
| cores withheld by the host | | 4.4 / 1.3 / 0.2 | 0.2 / 1.0 / 0.1 |

**That overstates the gain.** The baseline nearly fills a machine, so a busy host hurts it most. On a quiet one its wait p99 is 730 to 860, and the gain is a fifth to a third,
on a third less processor time. There the median message takes 13 to 20 ms *longer* than the baseline's. Five earlier comparisons were made in the same way, each on another machine.

| wait p99 | seeds | baseline | that commit | |
| --- | --- | --- | --- | --- |
| 38239c1 | 701 to 703 | 870 / 832 / **2,142** | 569 / 643 / 584 | |
| 11ab415 | 811 to 813 | **2,378 / 2,413 / 4,618** | 597 / 579 / 648 | the host withheld 1.8 cores from the first run |
| 62c3c3e | 821 to 823 | **2,922** / 816 / 1,001 | 560 / 839 / 705 | it withheld 1.6 to 3.3 from the 839, the 705 and the 1,001 |
| c999e9b | 831 to 833 | 855 / 792 / 728 | 582 / 594 / 581 | |
| 7d71b15 | 864 to 866 | **9,939** / 754 / 784 | 693 / 601 / 645 | it withheld 0.6 from the first |

So this figure has not improved since 38239c1. The last two rounds are higher than c999e9b's, but were not run in turn with it; on the simulator the two give 459 to 510 and 459 to 512.
The gains since are [on long ways](cuts-through-sites.md), [across bridges](bridges.md) and [on thin uplinks](collapse.md).

## Capacity

Nodes and lab share the 32 cores. A bold figure misses a bar of load 1, or is a failure.

| `relief-300`, `--load` | seed | wait p99 | calm p50 | slowest split | largest node, MB | machine busy | needless views | violations | missed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2.5 | 901 | 656 | 276 | 1,080 | 103 | 48% | 0 | 0 | 0 |
| 5 | 901 | 946 | 293 | 1,357 | 185 | 64% | 0 | 0 | 0 |
| 10 | 881 | **3,773** | **533** | **3,977** | 185 | 84% | 0 | 0 | 0 |
| 10 | 901 | **never** | **1,295** | **8,951** | 186 | 89% | **1,161** | **64,221** | **249,074** |
| `surge-300`: 10 for 30 s | 901 | 27,827 | 986 | | 184 | 50% | 0 | 0 | 0 |

So the machine checks about 1.9 million deliveries a second, which seed 881 asks for at load 10, and not the 2.6 million of seed 901. That run was over 90% busy for 72 s.
Its violations are late outcomes and views, clients put out as `slow`, and the lab's own lateness; none is of keys, order or stability. It ran first. Seed 881, and then 901 with
the nodes of f0ab217, were run to see whether the code had got worse: the older nodes failed alike, with 49,813 violations and 153,452 missed.

At 2124e6a all of these loads failed, through [a fault of the lab](lab-heap.md). [The journal](overload.md) has the earlier failures at load 10.

**When the load falls, the nodes recover.** `overload` offers 30 nodes on two cores five times what they carry, for 20 s. Its wait p99 was 61 s, and every message became stable, with no violation or needless view.

**With every group signed,** load 1 nearly fills the machine, and has a wait p99 of **2,470** and a calm p50 of **548**, on 0.089 cores a node. At 2124e6a seed 881 gave 1,271, and at c999e9b a slower machine was overrun.
That is why [signatures are not the default](who-sent-it.md).

## Against JGroups and the other designs

These have seeds 1 to 3, and each page has its commands. Harrow's side was measured again; JGroups' own runs and the other designs' were not.

[JGroups](past-jgroups.md) ran with real processes, tuned for each network:

| | Harrow | JGroups |
| --- | --- | --- |
| delivery p50, 75 and 100 members on a clean local network | 14 to 20 | 5 to 9 |
| a join, 75 members, p50 | 85 to 90 | 72 to 81 |
| `relief-60`: delivery p50 | 106 to 110 | 92 to 97 |
| `relief-60`: slowest split | 936 to 956 | 2,032 to 2,112 |
| `relief-60`: slowest heal | 756 to 836 | 2,228 to 3,516 |
| `relief-60`: packets/s a node | 209 to 249 | 1,469 to 2,205 |
| `relief-60`: cores a node | 0.021 to 0.025 | 0.29 to 0.36 |
| `relief-60`: breaches of order | 0 | 894 to 1,384 |
| `lan-300`: slowest heal | 169 to 271 | 4,648 to over 10,000 |

JGroups wins the first three rows. It formed no group in `relief-300`, where it filled the machine.

On the simulator, `relief-300`'s wait p99 is 459 to 510 with what ships. Of the [key trees](key-tree.md), level by level took 701 to 810, and
the binary fold tied but does three times the exchanges. [Between sites](between-sites.md), shared forwarding took 714 to 778, and a
pure star tied but collapses on thin uplinks.

## On many machines

These were not measured again. [On 1,000 one-core machines](past-scale.md), `relief-4000` met every bar at fa82234, as did its smaller copies, and again at b7292d7, on busier machines.
None had a violation, a missed message or a needless view. A node's figures are the mean, and in brackets the most.

| nodes | wait p99 | calm p99 | slowest split, heal | machines busy | cores | packets/s | peers | largest node, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bar | 4,000 | 1,000 | 5,000, 10,000 | 70% | | | | 200 |
| 40 | 494 | 254 | 1,370, 786 | 36% | 0.041 (0.071) | 408 (1,557) | 30 (38) | 73 |
| 300 | 705 | 456 | 2,243, 1,183 | 39% | 0.039 (0.101) | 449 (3,453) | 47 (149) | 80 |
| 1,200 | 738 | 426 | 2,249, 1,451 | 44% | 0.041 (0.095) | 520 (2,927) | 51 (207) | 79 |
| 4,000 | 1,489 | 530 | 3,125, 2,131 | 46% | 0.043 (0.106) | 509 (3,931) | 55 (283) | 97 |
| 4,000, b7292d7 | 1,907 | 785 | 3,613, 5,215 | 61% | 0.062 (0.120) | 398 (3,195) | 65 (335) | 91 |

That page also has the failed runs, one of them at b7292d7 between clocks 371 ms apart, and what would break first at 40,000 nodes: a freeze longer than a split's
deadline leaves room for, and then a busy head on a slow machine.

## Known misses

These too are the first timing layer's. The present ones are in [docs/defects.md](../docs/defects.md). The counts for `quiet-radio` and `merge-storm` are from 2124e6a.

- **A busy group on uplinks of 250 kbit/s** does not catch up after repeated crashes: 14 of 16 seeds on the simulator. At 500 kbit/s 1 of 48 fails, [where nearly all used to](thin-failovers.md).
- **`quiet-radio` starts slowly on a starved machine.** Its 120 nodes on 8 cores form their groups in 47 to 82 s, against 21 s on 32. [They used often not to](collapse.md).
- **`quiet-radio` is at the edge of its bar.** On the simulator, 8 of 64 other seeds put an uplink above 50 kbit/s, up to 58.
- **So is `merge-storm`.** Of 28 other seeds on the simulator, the worst had a heal of 6,013.
- **The hunt.** 4 of 20,000 fresh seeds (1,040,001 to 1,060,000) miss a deadline, and none of seeds 1 to 20,000 (`./harrow lab hunt --seeds 20000`).
  None breaks a promise about keys, order or stability.
- **`rough-links` has a few waits of 30 s**, all under its `stall`, whose sender cannot read its outcomes. Its wait p99 is 1,113.
- **The busiest node sends 12 to 14 times the mean number of packets** in `relief-300`, at c999e9b.

## The hunt

Seeds 1 to 20,000 take three minutes on 30 cores. With the first timing layer, at b7292d7, none of them failed, and four of another 20,000 did.
At 823493d one of 2,000 fresh seeds missed a deadline. The hunt is a test of safety and of coming to rest: its faults overlap, so it judged only 6% of its splits then.
At 823493d two of the first 120 seeds of `loaded-hunt` stopped for good (B21).

## `relief-300` on the JVM and as the native program

These ran in turn, under seeds 7301 to 7303, on 32 virtual AMD EPYC cores. No run broke a promise, missed a message or made a needless view.
The host withheld much processor time from the very first. The native node sends more packets, and its machine was never over 82% busy.

| | `07deb2b6`, on the JVM | `dcc272b4`, [native](../docs/native.md) | bar |
| --- | --- | --- | --- |
| wait p99, ms | 2,022 / 1,140 / 902 | 822 / 877 / 746 | 350 |
| wait p50, ms | 315 / 250 / 223 | 220 / 216 / 209 | 180 |
| wait p99.9, ms | 2,883 / 1,843 / 1,595 | 1,569 / 1,550 / 1,400 | 900 |
| calm wait p99, ms | 1,259 / 629 / 446 | 431 / 429 / 475 | 280 |
| slowest split, ms | 2,555 / 1,741 / 1,630 | 1,494 / 1,644 / 1,600 | 900 |
| slowest heal, ms | 3,208 / 2,230 / 1,217 | 1,279 / 1,182 / 1,067 | 800 |
| cores for a node | 0.065 / 0.063 / 0.059 | 0.051 / 0.050 / 0.046 | 0.059 |
| packets a second for a node | 397 / 438 / 459 | 556 / 556 / 549 | |
| machine busy, % | 77 / 66 / 61 | 52 / 52 / 47 | |
| largest node, MB | 123 / 119 / 114 | 66 / 59 / 56 | 120 |
| time to form, s | 51 / 39 / 41 | 8.6 / 6.8 / 9.1 | 15 |
