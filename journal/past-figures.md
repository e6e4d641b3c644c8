# Past figures of the performance page

These stood on [the performance page](../docs/performance.md) until it was cut to one figure for each thing. Each is from real processes unless it says otherwise, at the commit that is named.
Only `40e7adce`, `94c7adb8` and `a90f92ce` came after the redesign of a message's path.

## A relief network

`relief-300` has 300 nodes in 45 groups, 80 ms between sites, 2,250 messages a second, and four faults with their ends. All its nodes run on one machine, which should have 32 cores and nothing else to do.
A message's *wait* lasts from when it was due to be sent until it, or its resend, is confirmed.

```sh
./harrow lab run scenarios/relief-300.toml --on netns --seed N --detail --out DIR
```

These ran in turn, as [the native program](../docs/native.md), under seeds 7421 to 7423, on 32 virtual AMD EPYC cores. No run broke a promise, missed a message or made a needless view.

| | `40e7adce` | `a90f92ce` | bar |
| --- | --- | --- | --- |
| wait p99, ms | 698 / 828 / 678 | 669 / 677 / 666 | 400 |
| wait p50, ms | 212 / 215 / 206 | 218 / 223 / 218 | 165 |
| wait p99.9, ms | 1,377 / 1,471 / 1,341 | 1,300 / 1,308 / 1,284 | 1,000 |
| calm wait p99, ms | 354 / 454 / 336 | 365 / 359 / 372 | 250 |
| slowest split, ms | 1,506 / 1,414 / 1,421 | 1,495 / 1,343 / 1,342 | 1,100 |
| slowest heal, ms | 3,034 / 1,237 / 1,074 | 3,000 / 1,010 / 988 | 900 |
| cores for a node | 0.046 / 0.049 / 0.043 | 0.039 / 0.041 / 0.039 | 0.025 |
| packets a second for a node | 525 / 566 / 523 | 410 / 480 / 419 | |
| machine busy, % | 46 / 50 / 44 | 39 / 42 / 39 | |
| largest node, MB | 60 / 62 / 58 | 85 / 74 / 73 | 70 |
| time to form, s | 9.6 / 9.1 / 8.3 | 7.1 / 7.5 / 6.7 | 6 |

Members with room [forward for the others](forwarders.md): `./harrow lab run scenarios/busy-root.toml --on sim --out /tmp/busy` gave a wait p99 of 613 and 728 ms under two seeds, shortly before `94c7adb8`.
A group can have at most 4,096 members.

## Many machines

Four nodes share each one-core virtual machine with [the lab](../docs/lab-hosts.md), and with a tunnel that carries their packets. The slowest machines take about twice as long as the fastest.
Each column is one run of `a90f92ce`, under a fresh seed and with the package's default settings. `storm-quarter` met its bars. **`storm-4000` broke deadlines, and missed its bar on waits.**
Neither had a wrong key, a wrong order or an untrue `stable`.

| | bar | `storm-quarter` | `storm-4000` |
| --- | --- | --- | --- |
| nodes; machines | | 1,040; 260 | 4,000; 1,000 |
| messages offered | | 1,548,708 | 8,461,295 |
| messages missed | 0 | 0 | 0 |
| deadlines broken | 0 | 0 | **48** |
| needless views | 0 | 0 | **56** |
| split p50; p99, ms | 5,000 | 1,334; 2,362 | 1,531; 4,109, but **some took over 12 s** |
| heal p50; slowest, from when the last node listens, ms | 10,000 | 1,268; 4,003 | 1,646; 7,978 |
| wait p50, ms | | 479 | 579 |
| wait p99, ms | 2,000 | 1,562; in calm 974 | **3,026**; in calm 1,773 |
| longest wait, s | | 4.4 | 17 |
| machines busy, mean (most) | 50% for the quarter | 45% (78%) | 52% (85%) |
| largest node, MB | 150 | 100 | 121 |
| time to form, s | | 11 | 17 |

Of the quarter's 45 busy points, the nodes took 21 and the lab 8. The journal has [what each change gained there](quarter-runs.md), and [where the time goes at full size](where-time-goes.md).

These two are single runs on the simulator, where work takes no time. Both kept every promise, and missed nothing.

| `./harrow lab run --on sim` | commit | wait p99, ms | bar | time to form, s |
| --- | --- | --- | --- | --- |
| `scenarios/one-2000.toml` | `e2fd3b8c` | **1,139** | 1,000 | 4 |
| `scenarios/region-10000.toml --load 0.01`, with a heap of 58 GB | `0020f331` | 645; urgent 2,512, of very few | 2,000; 5,000 | 16 |

## A local network

These are from `5fd42565`, over loopback on eight cores of an AMD EPYC whose other cores ran the other benchmarks of this section and the next. Every member sends 256 bytes.
Each is the median of three runs, and rates varied by up to 30%. The load client is not in this repository.

| 3 members; 12 members | Harrow | Corosync 3.1.7 |
| --- | --- | --- |
| median ms until confirmed, at 100 messages a second | 0.73; 1.6 | 0.45; 1.1 |
| the same at 2,000 a second | 1.1; 1.6 | 0.47; 1.9 |
| its 99th percentile | 3.5; 5.4 | 1.1; 4.9 |
| µs of processor time for a delivery, at 2,000 a second | 173; 155 | 208; 114 |
| thousands of messages a second, at most | 95; 49 | 141; 35 |
| µs for a delivery in that flood | 10.1; 10.6 | 7.4; 7.7 |
| MB in a node before that flood | 104; 104 | 80; 99 |

Harrow confirms once every member holds the message, and Corosync once the sender has its own copy back.
JGroups 5.5.7 confirms as Corosync does. In an earlier run on another machine it carried 254,000 and 120,000 a second.

## One sender

`client/scripts/rates.py --seconds 1 target/images/current/bin/harrow` times each kind of client on three nodes. The commit and the machine are those above.
Each cell is the range of three runs, in messages a second.

| | the socket | the Java library | `pub` to `sub`, through pipes, its start included |
| --- | --- | --- | --- |
| 256 bytes of text | 62,700 to 71,100 | 56,600 to 64,400 | 53,700 to 55,000 |
| 4 KiB of text | 7,610 to 9,290 | 8,220 to 10,400 | |
| 60 KiB of text | 597 to 697 | 530 to 634 | |
| 60 KiB of data | 516 to 631 | 482 to 620 | |

The text is ASCII that needs no escapes in JSON, which a node reads and writes fastest.

## The store

`lab/scripts/store-costs ./harrow CASE` gave these by `e4e232b4`, with all nodes and the client on three cores of a busy AMD EPYC, and ext4.

| case | | |
| --- | --- | --- |
| `local` | a node that stores nothing | It makes no file and does not load SQLite. |
| | one put, until it is `stable` among three nodes | 30 ms; up to 0.5 s for the first, which opens the store and adds 7 MB |
| | puts a second | 2,300 to 3,300 of 200 bytes, or 70 to 85 of 64 kB. The node then grows to 210 MB. |
| `newcomer` | a new node joins and fetches 1,100 values, at 600 ms, 1 Mbit/s and 1% loss | 11.4 to 12.8 s |
| `thin` | the same at 64 kbit/s | 56 s. Urgent sends meanwhile wait 0.15 s longer at the median. |
| `million` | a million values of 20 bytes | 300 MB on disk. The node starts in 0.4 s, and a snapshot takes 39 s and 95 MB. |
| | rejoining and fetching ten more | 25 kB in all |

## Kept messages

The same script gave these. `kept` ran three times on an idle machine of 32 cores, `kept-thin` three times, and `kept-million` once, both on two busy cores.

| case | | |
| --- | --- | --- |
| `kept` | one send, until it is `stable` among three nodes | 2.3 to 2.5 ms, against 1.0 for a plain one; 0.25 s for the first |
| | sends a second of 200 bytes, with 1,000 open | 3,500 to 4,200, against a bar of 5,000. The node then grows to 137 MB. |
| | a file of 100 MiB, until it is on all three disks | 11 s |
| `kept-thin` | 1,000 messages of 200 bytes, at 600 ms, 384 kbit/s and 1% loss | 8.2 to 8.6 s. Payload is 68 to 76% of all bytes both ways. In one traced run it was 62% of [the rate that bulk is allowed](../docs/protocol/store.md#the-exchange), against a bar of 70. |
| | a file of 3 MB | 99 to 103 s; 86% of the bytes, and 82% of that rate |
| `kept-million` | a million messages of 20 bytes | 346 MB on disk, and 125 MB of memory. The node restarts in 0.4 to 0.6 s, as with no store. |
| | two such nodes meet after 72 hours of their machines' uptime | Ten new messages each way take 5 kB, the meeting included, and 1,000 take 90 kB. |
| `blinking-dishes`, simulated | the slowest catch-up, of a convoy that was away for two minutes | 17 to 19 s for seeds 60411 to 60413, with none lost or repeated |
| | the slowest between camps | 2.8 to 4.6 s, against a bar of 3, and 4.4 to 6.3 s for a laptop that restarts. The slowest heals took 3.4 to 4.5 s. |
| | the p99 of all waits | On an earlier build, 1,226 to 1,262 ms, against 1,208 to 1,219 with nothing kept. In one seed the median rose from 112 to 152 ms. |

## The fleet

`dev/fleet-swarm 200 20 3` ran once, on three busy cores. A real coordinator on the JVM had 200 sites, whose simulated devices had written 4,000 reports. Three of each site were still running.

| | |
| --- | --- |
| `harrow fleet` | 10 s at first, and then 6 to 8 s. With a site cut off, 12 to 15 s, of which 10 are `--wait`. |
| a scrape by Prometheus | 22,194 samples in 0.9 s. With `--every 0` it had a site's return within 4 s. |
| the coordinator's memory | 177 MB at most |
| an idle device's reports | 50 bytes a minute (`BudgetTest`, simulated) |
| an idle site of four, with two coordinators | 3% more on its uplink, or 6% if it is metered (the same test). [One site pays more](../docs/defects.md#there-is-more-traffic-than-there-should-be). |
| the same, with a look every ten minutes, or with `--watch` | 2 to 9% more, or up to 21%. If it is metered, 9 to 21% for either. |

## A relay

`security/relay-bench RELAY_CORE LOAD_CORES` sends packets of 600 bytes between 2,000 devices, over the loopback interface.
On an idle machine, one core passed 62,000 to 88,000 a second, against a bar of 100,000. The kernel and the cipher take two thirds of that time.

## The MQTT bridge

`bridge/scripts/rate.py` sends at QoS 1 on one topic, from one bridge to another. It ran at `98e41ee7`, as part of [the benchmark of one sender](#one-sender).
Mosquitto ran in turn, as one broker. Each cell is the range of three runs, in publications a second.

| the client has in flight | Harrow | Mosquitto 2.0.11 |
| --- | --- | --- |
| 20 | 10,300 to 11,300 | 32,200 to 43,100 |
| 1,000 | 40,900 to 46,700 | 37,700 to 43,500 |

## The page

`web/scripts/phones.py` has 50 invited clients type 10,000 kept lines over TLS, 100 a second in all, and checks that each client reads every line once, in one order.
At `d2b9a1e4`, two nodes, the server and the script shared two cores. These are from one run.

| | |
| --- | --- |
| from typing to each client | 86 ms at the median, and 1.2 s at the 99th percentile |
| all 50 reloading the 10,000 lines at once | 8.4 s |
| the server | 49 s of processor time in all, and at most 177 MB |

On the same cores, headless Chromium showed the last of 10,000 lines 1.3 s after opening the page. Scrolled by 100 pixels a frame, its frames took 17 ms at the median, and 49 ms at most.

## TAK

`node tak/scripts/rate.js 300 30 A.zip B.zip C.zip` has 300 units report every 2 s over TLS, 100 at each of three servers, and checks that each gets every other's reports once.
The three nodes on the JVM, their servers and the script shared three cores of a busy machine, with no delay between them. These are three runs in a row, the first from a cold start.

| | first | second | third |
| --- | --- | --- | --- |
| reports that came, of 1,345,500 | all | all | all |
| from a unit to each other: median | 46 ms | 42 ms | 39 ms |
| 99th percentile | 527 ms | 94 ms | 79 ms |
| processor time of a server | 17 to 18 s | 13 to 14 s | 9 s |

No node or server wrote a byte to its disk. The one server whose memory was read took at most 177 MB.

## Thin uplinks

These are on simulated time, at `95c6fc36`, under the seeds from 4101 on. So few runs show only what is common.
The aim is that all hold, and that the last two have a wait p99 of 8 s at most. The last three are in `scenarios/known-failures/`.

```sh
./harrow lab run scenarios/narrow-radio-hub.toml --on sim --seed 4101 --out DIR
```

| scenario | runs that hold | deadlines missed | slowest split, heal, s | messages missed, needless views | wait p99, s |
| --- | --- | --- | --- | --- | --- |
| `narrow-radio-hub` | 9 of 10 | 1 of 563 | 4.4, 12.6 | 0, 1 | 2.8 to 5.6 |
| `narrow-split-hub` | 10 of 10 | 0 of 894 | 4.1, 7.5 | 0, 0 | 1.2 to 5.0 |
| `narrow-split-two-hubs` | 10 of 10 | 0 of 882 | 4.9, 3.2 | 0, 0 | 1.1 to 4.9 |
| `narrow-radio` | 0 of 3 | 23 of 173 | 14.1, 13.7 | 0, 3 | 10.5 to 37.5 |
| `narrow-split` | 0 of 3 | 4 of 252 | 5.6, 6.2 | 0, 1 | 2.9 to 4.3 |
| `thin-root` | 3 of 3 | 0 of 80 | 3.4, 8.9 | 0, 0 | 3.5 to 14.0 |
| `flood-on-satellite` | 3 of 3 | 0 of 33 | 4.1, 4.5 | 0, 0 | 5.4 to 7.9 |

## Six hundred nodes on one machine

`relief-600` had not been run on real processes since the redesign of a message's path. These ran in turn at full load, as the native program, under seeds 8611 to 8613, on 32 virtual AMD EPYC cores. No run missed a message or made a needless view.

| | `f077f998` | `66aedff7` | bar |
| --- | --- | --- | --- |
| deadlines broken | 16 / 0 / 0 | 0 / 0 / 0 | 0 |
| wait p50, ms | 310 / 327 / 348 | 345 / 375 / 360 | |
| wait p99, ms | 2,808 / 1,939 / 2,037 | 2,131 / 2,928 / 3,331 | 1,500 |
| calm wait p99, ms | 1,558 / 1,667 / 1,758 | 2,002 / 2,486 / 2,264 | |
| wait p50 in the first second, ms | 1,782 / 2,253 / 2,406 | 2,715 / 3,123 / 2,650 | |
| slowest split, s | 6.3 / 2.7 / 3.4 | 3.1 / 4.8 / 4.2 | |
| slowest heal, s | 3.7 / 2.8 / 3.2 | 2.9 / 3.7 / 7.4 | |
| largest node, MB | 86 / 86 / 84 | 68 / 71 / 77 | |
| machine busy, % | 76 / 76 / 78 | 78 / 79 / 79 | |
| cores that the host withheld | 2.5 / 1.1 / 0.9 | 3.9 / 1.7 / 0.9 | |

The later commit was slower in calm all three times. The suspect is `f02f8cad`, which kept the heap small; it was not timed by itself, and `82d0c357` replaced its policy. In both, the first four seconds of traffic are among the slowest.
`8eb23ca6` then gave a p99 of 1,234 ms. That is one run, under another seed, on a machine whose host withheld nothing, so it does not say how much of the gain is the code's.

## A relief network, before and after the work on 4,000 nodes

`relief-300` ran in turn under seeds 8631 to 8633, on 32 virtual AMD EPYC cores. The host withheld 3.5 cores from the first run of `f077f998`, and nothing to speak of from the others. No run broke a promise, missed a message or made a needless view.
In the two fair pairs the waits are the same. Only memory is clearly better.

| | `f077f998` | `8eb23ca6` |
| --- | --- | --- |
| wait p50, ms | 240 / 222 / 226 | 222 / 225 / 224 |
| wait p99, ms | 785 / 685 / 734 | 638 / 694 / 725 |
| wait p99.9, ms | 1,538 / 1,372 / 1,444 | 1,308 / 1,375 / 1,458 |
| calm wait p99, ms | 443 / 368 / 392 | 356 / 400 / 395 |
| slowest split, ms | 1,728 / 1,468 / 1,491 | 1,438 / 1,450 / 1,449 |
| slowest heal, ms | 1,300 / 994 / 1,048 | 987 / 993 / 1,016 |
| cores for a node | 0.045 / 0.043 / 0.044 | 0.042 / 0.044 / 0.044 |
| largest node, MB | 85 / 82 / 78 | 70 / 68 / 68 |
| time to form, s | 8.9 / 7.9 / 6.9 | 7.7 / 6.1 / 6.5 |

## One sender, before and after the collector's new policy

These ran in turn on eight cores. The host was busy during the second pair.

| thousands a second | `f077f998` | `35fbfa79` |
| --- | --- | --- |
| 256 bytes on the socket | 81 / 42 / 63 | 94 / 55 / 81 |
| by `pub` and `sub` | 58 / 36 / 40 | 76 / 36 / 56 |
| kept sends of 200 bytes | 3.6 / 2.6 / 2.9 | 4.4 / 2.8 / 3.4 |

The same benchmark found that 50,000 puts no longer ended in two minutes. SQLite looked up a key's versions by the index of slots, so each put read every value of its group. No test had enough values to show it.
