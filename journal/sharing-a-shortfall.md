# Sharing a shortfall, and a hub for a full root

**The problem.** In [`storm-4000`](where-time-goes.md) five busy groups held half of the long waits. The simulated `hot-valley` shows the same in two core-minutes: in its bad seeds one group has 46 to 100% of the slowest hundredth.

**The roofline.** A machine that lacks a tenth of what it needs for 37 s must put off about 4 s of everybody's traffic. With the stalls of a run of crashes, no send need wait much over 6 s.

**The method.** A throw-away trace printed, each second, every node's work by the simulator's prices, every sequencer's bounds, and the window of every sender that was over 2 s behind.

## Why the slow group is slow

1. **A small site pays for its roots.** A hash gives a convoy of two machines as many roots as a valley of twelve. Under seed 619 two slow convoys had 13 of 30, and the copies for other sites were by our estimate a quarter of what they sent.
   [Moving a root](one-copy.md#the-roots-site) costs a view. Moving its far children does not.
2. **Only one group gave way.** Each limit shrinks only when its own entries take over 3 s. The busiest group's went from 386 kB to 26, while a group with a sixth of its traffic kept 225.
3. **Within that group, only one sender did.** Lanes took equal turns at the sequencer, so a standing queue was all the busiest sender's. Its messages waited up to 9 s for a number, where the group's queue was 2 to 3 s long.
4. **That sender then lost its share.** What it has earned was remembered for twice the limit that is told, which fell to 5 to 30 kB. Its part went from 18% to 0, and its window to one packet, with 110 kB held.
5. **Each merge multiplies a backlog.** What is sealed and not numbered ends `unknown`, and the client's second try joins the back of the queue. With a merge every 4 to 6 s, that is probably how a queue of 9 s makes waits of 25. This is not mended.

T18 answers the first, and O21 the next three.

## What each change gave

Each figure is the wait p99 of one simulated run, in seconds, with broken deadlines in brackets. **Runs of nearly the same code differ by half, so no single step is proved.** All but the last row are drafts, whose hub went by size alone.

| `hot-valley`, seed | 619 | 620 | 3104 | 3107 |
| --- | --- | --- | --- | --- |
| before | 30.1 | 17.2 | 17.2 (1) | 17.2 (4) |
| the hub alone | 19.0 | 8.2 | 10.8 | 15.8 (4) |
| the hub, and all groups give way | 13.5 | 4.4 | 14.1 | 15.6 (1) |
| the hub, and mates leave a full machine sooner | 20.9 | 9.9 | 12.5 (1) | 11.7 |
| that, and oldest first | 17.4 | 8.2 | 10.8 | 9.8 (1) |
| that, and senders keep their shares | 17.7 | | 14.3 (2) | 17.9 (3) |
| that, and all groups give way | | | 11.5 | 7.4 |
| **as built:** all but the mates' leaving | 20.2 | 4.9 | 8.8 | 14.6 (2) |

Under seeds 3102 and 3108 it went from 10.1 to 4.5 s, and from 10.4 to 3.6. One seed of `storm-96` went from 32.5 to 24.0 s, and its calm p99 from 13.3 to 7.9.
That senders keep their shares shows no gain of its own here. It rests on the trace.

**The cost.** A group whose acknowledgements are slow for some other reason than load, on busy machines with wide uplinks, gives way for nothing. Each second beyond the first then adds one and a half to its waits. A hub adds a round trip for the sites that it feeds.

## Ten fresh seeds

**The bar of 10 s and no broken deadline is missed by one seed in ten.** The second row also has that day's [changes to splits](after-a-fault.md). No run missed a message or had a needless view.

| wait p99, s | 7701 | 7702 | 7703 | 7704 | 7705 | 7706 | 7707 | 7708 | 7709 | 7710 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `2d320142` | 16.6 | 1.5 | 18.9 (2) | 1.5 | 3.1 | 2.2 | 6.0 (1) | 4.7 | 1.7 | 4.9 |
| `945cbf8d` | 8.6 | 1.7 | **13.7 (2)** | 1.7 | 3.4 | 2.3 | 3.7 | 4.2 | 1.8 | 4.1 |

Under 7703 the mean machine is 85% busy and the fullest 97%, and two splits were 0.3 s late. The fullest machines are no emptier than before, so the gain is in who waits.
The three lightest seeds were also run with and without the hub. It costs them 10 to 45 ms of the median and 45 to 115 of the p99, since their roots' sites pass 85% and still keep up. A higher threshold was not tried.
The survey's 32 networks from 887541480 had no failure, and a stretch of 1.21 and 6.37 for 1.19 and 6.46. Nothing here has run on real machines.

**What stands in the way.** Small groups still pass a full link first, so they see less delay and give way too little. And after a view that ends overdue, the busy group's own limit falls below what O21 would allow it.
Serving the oldest group first, and a floor under that limit, were drafted and have no measurement.

## Wrong guesses, and what was not kept

| idea | result |
| --- | --- |
| A much larger site always has room, so its load need not be known | Under seed 3107 the valley is 95% busy and the convoys 80%. The hub's head now tells the root. |
| Mates leave a full machine for half the price | Over six seeds the geometric mean was 7.1 s for 7.7, with twice the moves. The simulator charges a packet within a machine in full, and [real machines a tenth](price-of-a-packet.md), so there it may do harm. |
| A sequencer that has called a merge numbers past its limit, so that less ends `unknown` | By itself it changed no p99 by over 0.2 s, and two runs with it had needless views. |
| Feeding a full site's members one by one from another site | Not built. It multiplies the site's inbound traffic, and gains only by the simulator's price for a packet within a machine. |
