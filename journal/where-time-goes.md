# Where the time goes in `storm-4000`

**The question.** The quarter storm keeps every promise, but has no site as full as the whole network's hottest, and a quarter of its crashes.
At full size, on 1,000 one-core machines, which stage holds the slowest hundredth of the messages, and are its machines computing or waiting? No smaller run has those sites.

**The method.** 4,000 native nodes ran on 1,000 virtual cores, under seed 7311, once. `lab/scripts/watch-machine` read each machine's counters every second, and `where-time-goes` made the phases from those and the logs.
The lab divides each wait into [stages](../docs/lab.md). Traffic goes through tunnels on the same cores, and the machines' speeds differ twofold.

**The limits** are counted from the scenario's links, with free processors. Nearly every group has a convoy, 160 ms there and back with its jitter.
A confirmation needs one such round trip. A split needs the promised fade of 500 ms and a round trip, and a message that it hits one more, so 0.82 s. Over 1% are hit. A heal or a join needs three: to meet, to call and to install.

## The first run, at `40e7adce`

It [collapsed](results/storm-4000/first.json): 29,949 messages were missed, 603 deadlines broken and 225 views needless, and 20,372 sends had no outcome at the end. No key, order or outcome was wrong.

| a request, ms | took | limit | ordering | receipts | noticing | changing | merging |
| --- | --- | --- | --- | --- | --- | --- | --- |
| typical | 763 | 160 | 296 | 463 | 8 | 2 | 0 |
| the slowest 1% | 46,285 and up | 820 | 20,163 | 2,895 | 8,606 | 20,280 | 1,266 |

A machine has finished a phase when it installs its last view. The shares are of the cores' time until 90% had finished; the disk's was 0 throughout.

| phase | limit, s | half | 90% | last | nodes, % | sending, % | lab, % | withheld, % | waiting, % | why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the start | 0.5 | 12.0 | 12.8 | 13.9 | 25 | 23 | 6 | 3 | 43 | not traced |
| 50 valleys are cut off | 0.7 | 2.9 | 3.9 | 6.8 | 18 | 23 | 13 | 3 | 44 | waiting: retried views, on a machine that was 54% idle |
| they return | 0.5 | 4.4 | 5.3 | 6.5 | 22 | 28 | 12 | 3 | 36 | waiting: a second merge |
| the busiest node crashes | 0.7 | 2.8 | 3.5 | 5.2 | 17 | 28 | 12 | 3 | 40 | a slower machine: 17% withheld |
| it returns | 0.5 | 2.1 | 3.6 | 4.2 | 16 | 27 | 12 | 2 | 43 | a slower machine: 47% withheld |
| four sites lose power | 0.7 | 2.1 | 2.7 | 3.7 | 17 | 28 | 12 | 2 | 41 | the same machine |
| they return, with empty disks | 0.5 | 4.6 | 7.2 | 9.9 | 17 | 24 | 11 | 2 | 46 | more work: a restarted machine, 4% idle |
| 120 join each of six groups | 0.5 | 5.9 | 6.1 | 6.8 | 19 | 24 | 13 | 2 | 42 | waiting: 59% idle |
| they leave | 0.3 | 2.7 | 5.3 | 5.5 | 18 | 26 | 13 | 2 | 40 | waiting: the root's view came after 5 s |
| after the run of crashes | 0.5 | never | | | 18 | 26 | 12 | 2 | 41 | backlogs on the full machines of two valleys |
| the network splits in two | 0.7 | 4.9 | 12.7 | never | 17 | 27 | 11 | 2 | 42 | the same |
| it heals | 0.5 | 15.5 | 27.1 | never | 17 | 27 | 11 | 2 | 43 | the same |

*Sending* is the nodes' system calls, interrupts and the tunnels. *Waiting* is idle: for a packet, or for the end of a rest between batches.

**What it showed.**

- **The lab set off the collapse.** During the run of crashes it took 36% of the mean core, and 48% in the fullest valley, ahead of the nodes. At every event it compared every pair of members of each of its groups.
  We had measured its cost only in calm, and blamed the quarter storm's backlogs on Harrow alone. Replaying the events for one machine took 9.1 s of processor time, and now takes 0.5.
- **Harrow did not recover** in the 80 s that followed. Among a thousand machines, one had half of its core withheld all through the run. Its groups' views came 10 to 20 s apart, and 978,000 sends were made again.
- **Otherwise the machines mostly waited.** Two fifths of their time was idle while a typical message took five times its limit, and its receipts alone three times. Only 35% of views were prepared.
- Machine 0 took five minutes to add up the findings, in scanning packed histograms.

## The second run

**The question.** With the lab mended, roots out of the convoys and one copy for each machine, does the whole network come through its run of crashes? The quarter is run first, on the same build.

**It came through,** in [one run](results/storm-4000/second.json) of `a90f92ce` under the fresh seed 7513, on other machines. No message was missed, but 48 deadlines were broken and 56 views were needless.
The lab's mending and Harrow's changes were not run apart, and no machine lost over 26% of its core this time. So it is not shown that Harrow would now recover from the first run's trouble.

| a request, ms | took | limit | ordering | receipts | noticing | changing | merging |
| --- | --- | --- | --- | --- | --- | --- | --- |
| typical | 579 | 160 | 247 | 345 | 3 | 0 | 0 |
| the slowest 1% | 3,026 and up | 820 | 1,398 | 1,742 | 679 | 516 | 10 |

| phase | limit, s | half | 90% | last | nodes, % | sending, % | lab, % | withheld, % | waiting, % | why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the start | 0.5 | 13.8 | 14.2 | 16.6 | 24 | 22 | 6 | 2 | 45 | waiting: 58% idle |
| 50 valleys are cut off | 0.7 | 2.9 | 5.3 | 12.6 | 18 | 22 | 13 | 2 | 46 | waiting: one valley retried its views, on machines 17 to 54% idle |
| they return | 0.5 | 5.8 | 17.2 | 17.5 | 19 | 24 | 12 | 2 | 42 | losses that no event caused, 10 and 16 s later; the slowest heal took 6.0 s |
| the busiest node crashes | 0.7 | 2.1 | 2.9 | 4.1 | 17 | 24 | 13 | 2 | 44 | waiting: 34% idle |
| it returns | 0.5 | 1.5 | 1.7 | 2.1 | 16 | 24 | 13 | 2 | 46 | waiting: 33% idle |
| four sites lose power | 0.7 | 1.9 | 2.3 | 3.5 | 16 | 25 | 13 | 2 | 45 | waiting: 42% idle |
| they return, with empty disks | 0.5 | 4.2 | 5.8 | 8.7 | 17 | 21 | 12 | 1 | 48 | more work: a restarted machine, 15% idle |
| 120 join each of six groups | 0.5 | 5.0 | 5.3 | 5.7 | 18 | 23 | 13 | 2 | 44 | waiting: 40% idle |
| they leave | 0.3 | 2.4 | 3.3 | 3.8 | 16 | 24 | 13 | 2 | 45 | waiting: 46% idle |
| after the run of crashes | 0.5 | 1.5 | 2.0 | 2.1 | 16 | 22 | 12 | 2 | 48 | waiting: 34% idle |
| the network splits in two | 0.7 | 2.8 | 3.6 | 14.6 | 19 | 23 | 12 | 2 | 45 | one late loss, not traced; the slowest split took 6.7 s |
| it heals | 0.5 | 2.6 | 3.2 | 4.0 | 21 | 23 | 12 | 2 | 42 | waiting: 30% idle |

**What stands in the way.** Both requests take 3.6 to 3.7 times their limits.

- **Backlogs in a few busy groups.** Ordering and receipts are 72% of the slowest hundredth, and four groups hold two fifths of it. The surging `command-0` alone has 18%, after the valleys return.
- **An isolated valley's own views.** In both runs a valley or two retried theirs for seconds, on machines that had room. The simulator does not show this, and the logs do not say why. Seven of the ten deadlines that the report lists first name one such valley.
- **Waiting, not computing.** The last machine of nearly every phase was a third idle or more. The mean machine spends 16 points in the nodes' own code, and 35 on sending and the lab.
  All of a message's coding is [under 2% of a node](message-path.md), so a log in wire form was not built.
- The lab took 14 points in the run of crashes, where it had taken 36. Its steady 12 are more than the quarter's 8, because each machine [drew nearly all of the traffic](lab-cost.md#at-4000-nodes).

After this run a starved node's quota of checks went back from a half to an eighth ([why](a-site-restarts.md)). No large run has that.

## The third run

**The question.** Why does a busy valley retry its views, and what holds a busy group back on machines that have room? The quarter, run with extra log lines for every verdict, call and slow search, showed neither.
So the whole network runs with those lines, and with each machine's packets counted.

[It](results/storm-4000/third.json) used the second run's seed, on other machines. Apart from those lines and that quota, only the lab had changed: it took 8 points of a core where it had taken 12.
The wait's p99 was 2,462 ms and its median 531. No message was missed, 13 deadlines were broken and 22 views were needless. **That gain is the lab's or the machines', and not Harrow's.**

| finding | what came of it |
| --- | --- |
| Every needless view followed a full collection of 0.7 to 1.0 s at one node. | [The collector's pauses](collector-pauses.md) |
| A valley's late split had a member on a full machine, and a head that stood aside cost it a second view. | [Late splits](late-splits.md) |
| Backlogs stood behind slow machines, and behind a cap on what a busy node put on a long link. | [Spreading a backlog](spreading-a-backlog.md) |
| A quarter of the waits over 2 s were for the next view's receipts, though the old view's would have come sooner. | [Closing a view](closing-a-view.md) |
| The first seconds of traffic, and a site's restart, were spent on pair keys and registrations. | [A site restarts](a-site-restarts.md) |
| No uplink was ever taken to be limited, and repairing losses was a small part of a wait. | Two guesses were wrong. |

## The last runs

**The questions.** With those changes, on the package that users get: does the quarter hold its bars under a fresh seed? Does `region-fifth` keep its promises, with ten nodes to a core and a group of 2,000? And if the quarter holds, does the whole storm?
The simulator has no collector, tunnels or withheld time, and one large machine cannot carry these loads.

**The quarter held,** in [one run](results/quarter/e1873755.json) of `e1873755` under seed 8824: a p99 of 1,362 ms, and nothing broken. **The region [did not](ten-to-a-core.md#a-fifth-of-the-region-on-machines).**

**The whole storm missed narrowly,** in [one run](../docs/reports/storm-4000.json) of `8eb23ca6` under the fresh seed 9417. Its p99 was 2,147 ms: 1.24% of the waits were over 2 s, where 1% may be.
Five of 4,673 splits were late, by 0.02 to 1.0 s. No view was needless, one member was evicted, and no message was missed. A first try on those machines never began, since its command arrived after the start time.
The seed and the machines differ from the third run's, so the step from 2,462 ms is not a clean measure of the changes.

| a request, ms | took | limit | ordering | receipts | noticing | changing | merging |
| --- | --- | --- | --- | --- | --- | --- | --- |
| typical | 513 | 160 | 219 | 280 | 2 | 0 | 0 |
| the slowest 1% | 2,147 and up | 820 | 881 | 896 | 738 | 404 | 0 |

| phase | limit, s | half | 90% | last | nodes, % | sending, % | lab, % | withheld, % | waiting, % | the last tenth's idle time, % | waits over 2 s, % of all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the start | 0.5 | 9.9 | 12.2 | 13.1 | 24 | 22 | 6 | 2 | 45 | 45 | |
| 50 valleys are cut off | 0.7 | 2.2 | 4.0 | 5.9 | 19 | 20 | 8 | 2 | 51 | 46 | 0.22 |
| they return | 0.5 | 2.8 | 3.3 | 4.0 | 24 | 26 | 7 | 2 | 41 | 32 | 0.16 |
| the busiest node crashes | 0.7 | 2.8 | 4.0 | 4.1 | 17 | 25 | 7 | 2 | 49 | 52 | 0.09 |
| it returns | 0.5 | 1.9 | 2.2 | 2.7 | 16 | 26 | 7 | 2 | 49 | 46 | |
| four sites lose power | 0.7 | 1.9 | 2.5 | 2.9 | 17 | 22 | 7 | 2 | 53 | 44 | 0.04 |
| they return, with empty disks | 0.5 | 3.9 | 6.0 | 9.9 | 16 | 22 | 6 | 2 | 53 | 51 | |
| 120 join each of six groups | 0.5 | 5.0 | 5.2 | 5.7 | 19 | 24 | 7 | 2 | 49 | 50 | 0.03 |
| they leave | 0.3 | 2.5 | 2.9 | 3.5 | 19 | 25 | 7 | 2 | 46 | 40 | |
| after the run of crashes | 0.5 | 1.3 | 1.5 | 1.9 | 16 | 23 | 6 | 2 | 53 | 47 | |
| the network splits in two | 0.7 | 2.1 | 2.3 | 2.7 | 20 | 22 | 7 | 2 | 49 | 43 | 0.09 |
| it heals | 0.5 | 1.9 | 2.2 | 2.5 | 22 | 24 | 7 | 2 | 44 | 39 | |

The disk's share was 0 throughout. An empty cell is under 0.03. This run had no extra log lines, so why each phase's last machine was last is not traced. They were a third to half idle, so they waited for others.

**What stands in the way.** A typical request takes 3.2 times its limit, and the slowest hundredth begins at 2.6 times.

- **Five busy groups hold half of the long waits.** They go at the pace of their fullest machine, and 264 machines were over 90% busy in some second. Roots are not placed by load.
- **Calm periods have 0.22 of those 1.24 points,** nearly the whole miss. The worst calm seconds are the first four of traffic, with a p99 of 4 s, on nodes that have yet to carry a message.
- **Noticing takes 0.74 s** of a slow wait, and [cannot be shortened](late-splits.md) while a fade may end on a longer route.
- **Sending costs more than computing:** 23 points of a core against 16. A wake-up is what these machines charge for, so rests between batches make up most of a typical wait.

## The quarter, after the changes to rests, placing, splits and starts

This is [one run](quarter-runs.md#after-the-changes-to-rests-placing-splits-and-starts) of `42acd3f1`, on 260 machines. The whole storm was not run. The limits are as above, though [a typical wait's is nearer 230 ms](where-a-hop-waits.md#what-stands-in-the-way).

| a request, ms | took | limit | ordering | receipts | noticing | changing | merging |
| --- | --- | --- | --- | --- | --- | --- | --- |
| typical | 426 | 160 | 195 | 224 | 2 | 0 | 0 |
| the slowest 1% | 1,473 and up | 820 | 340 | 679 | 653 | 100 | 0 |

| phase | limit, s | half | 90% | last | nodes, % | sending, % | lab, % | withheld, % | waiting, % | the last tenth's idle time, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the start | 0.5 | 7.5 | 9.2 | 9.3 | 21 | 20 | 4 | 5 | 50 | 52 |
| 13 valleys are cut off | 0.7 | 2.0 | 2.7 | 3.1 | 17 | 16 | 7 | 6 | 55 | 50 |
| they return | 0.5 | 3.0 | 3.0 | 3.2 | 21 | 20 | 6 | 7 | 46 | 30 |
| the busiest node crashes | 0.7 | 1.3 | 1.5 | 1.7 | 16 | 20 | 6 | 7 | 50 | 42 |
| it returns | 0.5 | 1.2 | 1.3 | 1.4 | 17 | 19 | 6 | 6 | 52 | 49 |
| a valley loses power | 0.7 | 1.2 | 2.0 | 2.2 | 15 | 21 | 6 | 5 | 53 | 46 |
| it returns, with empty disks | 0.5 | 2.7 | 3.3 | 3.9 | 16 | 18 | 5 | 6 | 55 | 34 |
| after the run of crashes | 0.5 | 1.6 | 2.1 | 3.3 | 14 | 17 | 5 | 6 | 57 | 52 |

The disk's share was 0. The last machines were a third to half idle, so they waited for others; after the two restarts the last was a restarted one.

**What stands in the way.**

- **The tail is now the faults' own.** Noticing is 37% of the slowest hundredth, and [a fade that may end on a longer route](after-a-fault.md#what-stands-in-the-way) sets it. A third of the waits over 2 s are of the valleys' cut.
- **A few machines are full, and the mean one is half idle.** 53 were over 90% busy in some second. A slow one is filled by its own four nodes' deliveries, which no placing can move.
- **A typical wait is [eleven short hops](where-a-hop-waits.md#what-stands-in-the-way) and a round** above its crossings, and shorter rests only fill the slow machines.
