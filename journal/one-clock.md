# One level of load, and one clock

**The problem.** Five classes judged whether a node was short of processor time, all by its own lateness. A machine could fill with wake-ups that none of its nodes thought many.
No interval exceeded 55 ms, and nobody rested while any group changed its view. In the simulated `hot-valley` the cores were 83 to 86% busy, and the wait p99 was 10 to 40 s.

**The design** is L14. `Load` measures, `BatchClock` chooses the interval, and `Level` is what peers are told.

## Measuring a machine

- Idle time is read from `/proc/stat`, for the allowed cores alone, and all else counts as busy. That takes in interrupts and stolen time, where [the tunnels' work](price-of-a-packet.md) lies. A quota counts if it is the fuller.
- `/proc/pressure/cpu` was not used, since it cannot be narrowed to a cpuset.
- Speed is the quickest of three X25519 multiplications a second. It is the same machine code under the JVM and in the native program, but says little of caches.
- The simulator gives the same reading, in the same steps of 10 ms, with speeds out by up to 10%. It does not charge for the reading, nor count a stall as busy.

## A price, and no table

The first plan was a table: 100 ms for leaves and 50 for parents on a full machine. We did not build it, for two reasons. It would slow a quiet node because another program fills the machine.
And a step changes the load by up to twelve points, so it would need a wider hysteresis than the whole range that matters.
Instead the old law stays, that the interval is what batching could still save times a price, and the price rises with the machine's load. A node with nothing to save pays nothing, and the feedback is negative.

## What was measured

The tables are simulated, one run for each figure. **`hot-valley`'s p99 is chaotic:** cutting short frames, which changes little else, took a seed from 4.3 to 13.7 s. Only the cores and the calm waits can be compared.

| `hot-valley` | seeds | cores, % | packets a node | calm p50, ms | wait p99, s |
| --- | --- | --- | --- | --- | --- |
| before | 301 to 304 | 83 to 86 | 345 in the first | 1,258 in the first | 11.9, 9.9, 11.1, 40.1 |
| the clock alone, with parents at up to 100 ms | the same | 79 to 81 | 304 to 324 | 1,372 to 2,894 | 14.3, 13.1, 8.6, 38.0 |
| a draft of forwarding by machine, at the old price and limit | 301 | 83 | 359 | 699 | 5.3 |
| that draft with the clock, parents at up to 100 ms | 301 | 76 | 301 | 946 | 4.7 |
| parents at 45 ms, and full packets | 301 | 78 | 319 | 795 | 8.3 |
| the final forwarding with the final clock | 301 to 303 | 77 to 78 | 320 to 327 | 740 to 795 | 4.7, 3.2, 4.7 |

**So the clock buys about five points of a core for 100 ms, and cures nothing by itself.** The simulator charges nothing for a burst, so real machines should gain more.

| | before | after |
| --- | --- | --- |
| 60 nodes on six cores that are 58% busy, two seeds: wait p50 | 201, 203 | 203, 209 |
| their wait p99 | 944, 970 | 965, 990 |
| their slowest heal | 1,166, 1,176 | 1,048, 1,068 |

Fades of 500 ms at 3% loss cost no view on machines that were 73% busy, in two runs with about 50 fades each.
One run of 24 real nodes on two shared cores kept every promise through five fades and a split, with no needless view. It had no control, so it shows no gain.

## What is left to save

| packets a second of a mean node, seed 302 | full | not full |
| --- | --- | --- |
| messages down | 198 | 61 |
| receipts | 1 | 52 |
| messages up | 5 | 24 |
| all else | 1 | 12 |

Those bytes would fill about 250 packets, against 354. Nearly all of them are messages, so only fewer copies can save much more.

## What failed, and wrong guesses

- **Parents at 100 ms.** A cycle then takes over 45 ms, which passes for starvation (L20): a sixth of the nodes said so, and their peers held messages back. A busy leaf did the same, so its limit too falls with its load.
- **Hysteresis by a ratio alone.** A leaf that became a parent kept a level that its new limit could never fall clear of.
- **Cutting short frames to fill packets** fills them in a test, but saved 1 packet of 339 in `hot-valley`, whose frames are mostly long enough to be cut anyway.
- **No window for a starved peer once it is warm** gave p99s of 4.6, 2.6 and 6.0 s, and **suspecting a resting peer 100 ms sooner** 5.6, 2.2 and 4.7, against 4.7, 3.2 and 4.7. Neither was kept.
- **Segmentation offload on a full machine** was not turned on. A filter on a virtual device takes a train for one packet of over 1,452 bytes.
- **Forwarding without decoding** was not begun. A forwarder must decode each entry to deliver it, and its near children already share one encoding.
