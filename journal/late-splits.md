# Late splits in `storm-4000`

**The problem.** When 50 valleys were cut off, one took 12 s to settle, and 56 views of that run were needless. [We had said](where-time-goes.md) that its machines had room, and that the simulator did not show it.

**The limit.** A fade may last 500 ms and end on a route that takes 325 ms one way ([B302](bugs/B302-fade-onto-a-longer-route.md)). So no verdict on a far peer can come before 825 ms and one beat. With a prepared view the install follows within a site's round trip.

## The cause

The machines had room on average, and one had none. We sorted each valley's groups by whether they were late, and looked for a member that they shared.

| valley | groups over 2.6 s | of those, with this member | its machine idle, before and during the cut |
| --- | --- | --- | --- |
| 17 | 27 of 44 | 26, with `valley-17.40` | 8% and 2% |
| 18 | 19 of 38 | 19, with `valley-18.26` | 14% and 5% |
| 5 | 14 of 35 | 14, with `valley-5.3` | 16% and 5% |
| 29 | 11 of 37 | 11, with `valley-29.0` | 3% and 4% |

A second run logged every verdict, call and collection. It showed these steps at such a node.

1. **Its collections paused it** for up to a second, and it then rode out four times its own pause on every link (L9). So did its peers. That was 23% of the cut's verdicts, whose median was 0.6 to 0.7 s later than the others'.
2. **Every group searched at once.** The busier nodes made 77,000 dials in 5 s, and their own limit refused 34,000 more. In 165 of their seconds they took their whole site for broken, which widens each search to 128 members.
3. **As the new root it stood aside** (T13), which costs a second view. That was 18 of the cut's 35 retries. Most of the others that we read had answered as standing aside in an early call that was never used, long before, and kept to that.

**The needless views had another cause.** All four false verdicts of the second run's calm periods were on a node in a full collection of 0.7 to 1.0 s. One of them had said that it was idle, so no patience that follows a peer's load would have saved it.

**Wrong guesses.** Searches seldom waited long: the whole run logged 55 that lasted over a second. Own-site dials were refused once during the cut. No busy dialler took its uplink to be limited.

## What each change gave

One simulated machine in twelve was made seven or nine times slower once the groups had formed: 120 nodes in 24 groups, and a site of 24 cut off. The first four changes were run only together, so the last column says which test shows each alone.

| change | gain | test that fails without it |
| --- | --- | --- |
| A root keeps its place in a view that loses several members | retries 15, 9, 5 and 0 became 1, 2, 1 and 0 | `StarvedHeadTest`: one view in place of two |
| No stall is allowed for once the uplink has evidently failed | the starved head's tolerance fell from 1.0 s to 0.5 | `WatchTest` |
| A node's searches share their depth: 8 far members each in place of 24 | handshakes fell by 5 to 16% | `SweepTest` |
| A near peer is not silent while its answer waits for a poll | not measured | `SweepTest` |
| A failed uplink's quiet links are given up with its busy ones | little: with no slow machine, all changes together took 5 and 14 ms off the median split, and nothing off the slowest. A quiet link still needs its own probes | `WatchTest` |
| A member answers an early call as it is listed | one view in place of two | `FlapsTest` |
| A member does not rise over a nominated root after the view | the needless view of survey networks 9161 and 9174 | `regressions/late-nominee` |

**The slowest simulated split did not improve:** 5.96, 3.16, 2.91 and 1.94 s became 5.77, 3.42, 3.63 and 2.00. That model tells a node only its own processor time as its lateness, and not its wait behind three others. So it evicts the slow node in any case, and overstates its round trips.

**Ten small survey networks** kept every promise with and without the changes. Their wait p99 stayed within 4%, but for one whose heal took a second longer, and its p99 3.2 s in place of 2.3. That was not traced.

**Three real runs of the quarter storm** had the first four changes, among many others. They kept every deadline, with 0, 1 and 0 retries after the cut. The quarter has no valley as busy, so they do not show that the whole network would.
In one of them a paused machine's members were left out of three views, for 1.0 to 1.7 s.

## Not built

- **A quicker verdict (B878).** Busy links already take 0.93 to 1.02 s at the median, against a limit of 0.83 and a beat. Only giving up the longer route would gain more.
- **Quicker beats on links of 8 to 25 packets a second** would gain up to 140 ms on a third of the far links. By arithmetic they would add a sixth to those links' packets, and packets are what fills the machines.
- **Ignoring a node's own pauses on all far links** would help the side that is not cut off too. But where nodes share a machine, its pauses are the only warning of theirs.
- **Announcing a collection** to the peers first needs the runtime to put it off until the loop is ready.

## Two late keys of the survey stay open

- **9138** has 229 members, and every uplink is 240 kbit/s. The view of a split was decided in 2.3 s, and took 2.8 s more to be installed at one site. That is B71.
- **9193** ends a run of ten restarts on uplinks of 300 kbit/s. Its last merge was decided 6.1 s after the last restart, and one site took 4.6 s more to install it. That is B28.

Neither was traced to the frame, and neither is a trial: each takes minutes, and is late by under a second.
