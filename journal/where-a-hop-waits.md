# Where a hop waits

**The question.** A typical wait in `storm-4000` is 300 ms above what its links need. How much of that is rests, gathering, rounds or a wait for a core, hop by hop, and what does each of them save?
On one large machine, gathering and rounds cost 60 ms and saved little. But a packet between the small machines costs ten times as much, so only they can say.
The smallest network with the storm's sites, and its load for each machine, is six valleys and eight convoys: 416 nodes on 104 one-core machines, in 80 groups, with 4,200 messages a second.

**The method.** A throw-away build traced one message in 128 at every member, with the time for which its packet had lain in the socket. From that we followed each wait back along its slowest path.
The same build changed its rules every 10 s, at all nodes together, so that all variants met the same machines. The first 3 s after each change are left out. A variant has 14 s in all, so its p99 says little.
The network ran twice, on two sets of machines. One large machine ran 154 nodes of `relief-300`'s kind on 16 cores.

## What a typical wait was made of

| ms on the slowest path, in the middle three fifths of the waits | slow machines | fast machines | 16 cores |
| --- | --- | --- | --- |
| crossings between sites | 250 | 218 | 135 |
| up to the root, within sites | 20 | 9 | 4 |
| **the root's round** | **47** | **47** | **38** |
| down: from a parent's delivery until the child's socket; in that socket | **34**; 51 | 11; 28 | 7; 11 |
| sums up, and across: the same | **62**; 21 | 11; 18 | 2; 9 |
| the total down | 19 | 14 | 5 |
| all | 521 | 362 | 214 |
| the mean machine, % busy | 45 | 35 | 38 |

**The machines differ more than any change of ours.** One scenario and one build had a median of 538 ms on one set, and 378 on the next. A comparison across sets means nothing.

The slowest path ends in a convoy three times in four, and in a few slow machines there. Those were 55 to 66% busy, and their leaves rested 30 to 44 ms.

## What each change gained

| by itself, on the slow machines | wait p50, ms | mean machine; the one at the 90th percentile, % busy |
| --- | --- | --- |
| as it was | 538 | 45; 70 |
| **no packet waits to be filled** | **439** | 45; 70 |
| no rounds | 501 | 49; 75 |
| shortcuts in spite of busy heads | 518 | 44; 69 |
| all three | 435 | 49; 74 |
| those, with rests of 20 ms at leaves and 10 at parents whatever the load | 360 | 52; 80 |
| those, with 15 and 5 | 385 | 64; 89 |

The first row includes the run's first seconds, when a third as many messages took shortcuts, so about 20 ms of each gain is not the change's.

| on the fast machines, each added to the one before | wait p50, ms | % busy |
| --- | --- | --- |
| as it was | 378 | 35; 53 |
| gathering only at full machines, and rounds as long as the longest rest | 367 | 38; 58 |
| **a core keeps its beat of 20 ms until it is 68% busy** | 340 | 40; 61 |

| on 16 cores, each added to the one before | wait p50, ms | % busy |
| --- | --- | --- |
| as it was | 213 | 38 |
| gathering only at full machines | 206 | 44 |
| no rounds while nobody rests | 192 | 45 |
| **the price of a rest divided by the number of cores** | 154 | 60 |

**What was chosen.**

- **A packet waits to be filled only at a machine that is nearly full.** The receiver's rest already makes a batch, so gathering made every hop wait twice, and saved nothing.
- **A slow core keeps the beat.** The old law let the slowest machines rest longest, and every group waits for its slowest.
- **Idle cores are spent.** With most of a core idle there are no rounds, and rests are priced by the share of the whole machine that they save. A node of `relief-300` costs two fifths more for it.
- **Rounds stay on small machines.** They cost 47 ms at the root, and give about as much back in shorter rests. So the choice goes by the tail, which is made by full machines, and rounds spare those five points.

**In `relief-300` itself** these changes alone ran in turn with the code before them, three times each, under seed 73 on 32 quiet cores.

| | before | after |
| --- | --- | --- |
| wait p50, ms | 236, 227, 228 | 177, 178, 179 |
| wait p99, ms | 765, 734, 718 | 746, 710, 725 |
| cores for a node; the machine, % busy | 0.045, 0.043, 0.043; 50, 44, 43 | 0.061, 0.060, 0.061; 62 |

The p99 is made by the faults, and did not move. With [the changes to splits](after-a-fault.md) and all else, on another such machine, it was 681, 656 and 658 ms, and the median 178, 174 and 175. The slowest split then took 1.3 to 1.6 s, the slowest heal 1.1, and the largest node 71 to 75 MB.

## What gained nothing, and wrong guesses

- **Totals straight from the head to the sender:** 4 ms. We had expected 30, but forwarders hardly rest.
- **Fewer empty packets between sites.** Copies that wait 100 ms for company, with acknowledgements 60 ms later, saved 2 of a node's 80 far packets a second. A busy link's next packet comes sooner than either.
- **Rests in step.** Mates that poll 2 or 4 ms after their machine's first node waited as long as ones with no common phase. The first is often still at work then, and they wait a whole beat.
- **Heads that rest while all below them answer at once** (10, 3 and 3 ms): 368 ms, for nine more points than even rests.
- **A rest of 3 ms while views change,** where a node now wakes for every packet: a sixth fewer wake-ups, and the same load and waits.
- **Letting the price for many cores rise more slowly** as they fill, by the power of the cores' number: 174, 172 and 172 ms in turn with 178, 174 and 175, for 7% more processor time. Not kept.
- **Fixed short rests** filled the slowest machines, and the run had four needless views. The beat must give way there.

## What stands in the way

With the links' jitter and the lab's ticks, the floor of a typical wait is about 230 ms, and not 160: the way to the root is a third crossing, and each crossing is the slowest of two or three convoys'.
On fast machines about 100 ms lie above that, in eleven hops, and no hop has more than 15. A bar of 320 ms leaves 90 for them on any machines.
Shorter rests buy nothing more, since a wake-up costs about 370 µs and the wait for the core then grows. A node's profile is flat, with no function over 2%.
