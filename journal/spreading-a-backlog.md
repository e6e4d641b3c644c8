# Spreading a backlog

**The problem.** Backlogs in busy groups were 72% of [`storm-4000`'s slowest hundredth](where-time-goes.md), though the mean machine was half idle. The surging `command-0` waited 5 to 11 s for 17 s after a heal.
And the simulated `hot-valley` seemed to have got worse: one seed had gone from 1.8 s to 14.

**The roofline** is that of [backlogs](backlogs.md): where forwarders have room, no send should wait much over the stall and a calm wait.

**The method.** A throw-away trace printed a line each second from any sequencer, forwarder or sender that was behind: its limit, what bound it, and its slowest child's link. It ran in the simulator, and once on 1,000 machines.

## What held the messages

1. **A backlog was sent to one child after another.** A poll sends for 30 ms, and the link that it broke off was first in the next. With windows of up to 1 MB the last child began a second after the first.
   So 700 kB went down seven levels as one lump, in 4.5 s, while the root sat idle at its limit. Links now take turns of 16 packets.
2. **A burst was a tick's share of the window, however seldom the node polled.** At 100 ms a poll, that held a link of 140 ms to about 200 kB/s. The share is now that of the node's cycle.
3. **Rests passed for a link that had slowed.** With over 64 kB in flight, a late acknowledgement stopped the numbering. In `hot-300` links were the bound for half of most seconds. The ends' cycles are now allowed for.
4. **A split made the limit forget.** After 18 s alone, the real `command-0`'s root believed 73 kB/s of a group that offered 350, and took 7 s to learn again. An ample path now remembers for two minutes, or until an entry is late.
5. **The delay of batching cast doubt.** An entry that took 1.2 s cut what was presumed to 16 kB/s. Where the sequencer batches, only one beyond the horizon does.
6. **The heads that feed other sites were drawn by rank.** A slow machine could thus carry a third of a heavy group. That this is what filled the real bottleneck of `command-0` is a guess. A narrow tree now takes the fastest third.
7. **A busy group started from an equal share of the uplink.** On real machines that was a limit of 52 kB for a group that offered 100 kB/s, and whose first acknowledgement took 2 to 3 s. It now presumes its part of the node's traffic, up to a quarter.
   A new sequencer likewise began from the one view that the fault had stalled. It now goes by the best that it has seen.
8. **A restarted node was sent 6 kB a cycle for 10 s,** though it answered in 200 to 450 ms, and entries waited up to 2.3 s for that window. It now grows from the start while answers take under 500 ms.

## What each gave

Each figure is the wait p99 of one simulated run, in seconds. The changes add up from row to row, and other work landed between the rows. **Runs differ twofold by seed, so no single step is proved.**

| | `hot-300`, seed 26 | other seeds | [`stalls`](results/backlogs/stalls.toml), 1 and 2 | `hot-valley`, 614, 619, 620 |
| --- | --- | --- | --- | --- |
| before | 5.5 | | 8.7, 9.4 | 11.3, 22.2, 16.4 |
| 3 and 4 | 6.3 | | 6.7, 8.0 | |
| 2 | 13.7 | | 6.7, 7.8 | 6.5, 31.1, 15.0 |
| 1, 5 and 6 | 3.4 | 4.2 | 6.1, 8.0 | not run, 28.2, 15.5 |
| 7 and 8 | 4.6 | 4.5, 5.2 | | |

`stalls` was run with packets within a machine at a quarter of their price. After change 2 `hot-300` was worse, probably because larger lumps formed; that trace showed 1. All of `hot-300`'s tail is now its first four seconds.

By itself, change 2 takes what a full node sends in 2 s from 450 kB to over 1 MB. Change 8 left a simulated restart where it was, at 2.0 and 2.7 s for 2.0 and 2.5, since that window hardly binds there.
**So 7 and 8 rest on the real trace,** and have unit tests but no measured gain. Changes 1, 5 and 6 were not run apart.

On 24 random networks, changes 1 to 6 left the median stretch at 1.35, and the calm one at 1.56. One network of radios broke six deadlines, with a split of 5.35 s where it had taken 4.93. With all eight that took 3.6 s.

## `hot-valley` is short of processors, and was before

In three of its worst seeds, a convoy of two slow machines is 93 to 99% busy before any crash. A machine there spends 45 points of a middling core on receiving and delivering, and the slowest take 1.4 times as long and lose 17 to other programs.
That leaves 11 points for sending, where a mean machine needs 17. Nothing in the site has room to take them.

Seed 614 draws 11 of 30 roots in that convoy. With every root put in the valley by hand it has 1.9 s, so its "regression" is within what the draw of roots decides. The suspected commits were not run apart.
But seeds 619 and 620 still have 18.7 and 8.0 s, with convoys that are as full as before. **So the bar of 3 s in ten seeds is not met, and no placing of roots would meet it.** Only feeding such a machine's members from another site would, at four times the site's inbound traffic.

The shortfall is not shared out fairly. A delay-based limit shrinks until its delay falls, so the groups with the longest way through the full machine give up everything: one went from 70 kB/s to 7, and made the whole tail.

## Wrong guesses, and what was not kept

| idea | result |
| --- | --- |
| The hottest real machine of a valley is its head, so heads should be drawn for each group | It was the head in 4 valleys of 50. Heads were 47% busy, and the others 48%. The hot ones are slow machines whose hosts withhold 8 to 20%. In a simulated valley the draw took the fullest machine from 85 and 81% to 79 and 81. |
| Forwarders leave the head for a quarter of its price, and not a sixteenth | 82 and 82% in the same runs, with 40% more moves. |
| No limit at all on an ample path | `hot-300` had 3.8 s, but `hot-valley`'s seed 619 had 32 s, eleven broken deadlines and a needless view. |
| 128 or 32 kB more for every group, so that small ones are spared | `hot-valley` had 10 to 31 s, and heals of up to 23 s. |
| A view that ends overdue is allowed a verdict's time, and leaves the horizon alone | `hot-valley` had 8.9, 25.4 and 14.4 s, and two seeds' heals took 9 s for 5 or 6. The allowance alone changed nothing in five runs of `busy` and `lag`. |
| No doubt while the sequencer is fetching credentials | Three runs of `hot-300` did not change at all. |
| Pacing the numbering on an ample path | After change 1 it never bound. |
| A window of 128 kB within a site | `hot-300` had 4.2 s with and without. |

## What is left

- A stall can still pass for congestion at an idle sequencer, which then has a quarter of its limit while any of its groups changes view. That held `lag`'s first seed to 100 kB/s for 8 s. One line in 1,579 of the real trace showed congestion.
- A site that joins an unsettled view still starts from 64 KiB, however wide its way.
