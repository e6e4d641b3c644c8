# Losses first

**The problem.** In [the quarter storm](quarter-runs.md) the median split took 1.66 s, single crashes took up to 2.7 s, and only 53% of views were prepared.
No send is confirmed from a fault until the view without the lost member, so that time is the tail of the wait.

**The floor** is the verdict and one crossing for the install. A verdict on a near peer needs the fade and a few probes. One on a far peer also waits for [a longer route](bugs/B302-fade-onto-a-longer-route.md), which makes 825 ms at least.

## Where the time went

We traced every control frame, suspicion and verdict on the simulator. The scenario was `storm-96` with 20 groups, 800 messages a second, 75 s, and a start of 200 ms in place of the JVM's. Its cores were 62% busy.
With the JVM's start a restarted node takes 13 s to return, and the slowest hundredth then shows nothing else.

| median ms from the fault, two seeds | crash: before | after | isolation: before | after |
| --- | --- | --- | --- | --- |
| the first verdict anywhere | 792 | 779 | 945 | 944 |
| the root has a verdict, and its searches are over | 933 | 900 | 1,115 | 1,098 |
| the root installs | 1,115 | 905 | 1,230 | 1,099 |
| the last member installs | 1,255 | 1,077 | 1,345 | 1,265 |
| all that was sent in the first 700 ms is confirmed | 1,466 | 1,343 | 1,599 | 1,539 |

The slowest cases were not like the median. In each a loss met a restart or a heal, and the call waited up to 2 s for a newcomer that was cold, or was still [vetting](asking-before-trusting.md) its parent.

## What each change gains

Each row is that change alone, on one seed. A second seed gave 2,304 without any and 1,926 with all. We take differences under 150 ms in the p99 for noise.

| change | wait p99, ms | waits over 2 s | losses with a prepared view | crash to the last install, median |
| --- | --- | --- | --- | --- |
| none | 2,304 | 1.9% | 49% | 1,265 |
| **No call waits for a newcomer that is not ready,** and none spoils an early call (V26) | 1,971 | 0.9% | 62% | 1,191 |
| Views are prepared at round trips of up to 275 ms, and not 166 | 2,467 | 2.4% | 73% | 1,185 |
| An early call puts off moves, and one from a backup is kept | 2,370 | 2.0% | 53% | 1,239 |
| Nodes do not rest through an early call | 2,274 | 1.7% | 50% | 1,215 |
| all | 1,978 | 1.0% | 91% | 1,071 |

So the first takes the tail, and the others the median. The third shows where a head crashes: with sites of 48, keeping the backup's call took the prepared views from 9 of 19 to 17 of 18.

**The price.** There are a fifth more views, counting those in which the groups form, since a newcomer that a call passes by needs a merge of its own. The cores are one or two points busier, and 12% more sends are sent again.
These four apply only where a view has slack (A10). Of 16 networks of the survey, none broke a promise or left a member out with or without, and seven were identical. The p99 moved by over 10% in five: it fell by 18% and 22%, and rose by 15%, 15% and 49%.

**One late answer is no freeze.** With sites of 48, one starved node's answer after 800 ms passed for [a freeze](riding-out-freezes.md), and every verdict in its site then waited 970 ms in place of 500, and longer than usual for half a minute.
A late answer now counts for the site only at twice what the load of its ends allows. That this caused the real crashes of 2.7 s is an inference: those runs logged no verdicts.

**An early call lasts 2.5 s, and not 1.5.** Beside a machine that was three or four times too slow, 85% of losses then had a prepared view, against 71%. The waits were no better, since that machine held up the messages themselves.

## On machines

One run of `storm-quarter` had all but the last of these changes, and many others of the same day. It also logged each verdict and call.
The median split fell from 1.66 to 1.35 s, and 1,176 of 1,219 losses had a prepared view. A root decided a median of 30 to 90 ms after its own verdict.

| the silence before a verdict, ms | median | 90th centile |
| --- | --- | --- |
| near | 954 | 1,187 |
| far and busy | 920 | about 1,070 |
| far and quiet | about 1,160 | about 1,400 |

So a fault now costs little more than its verdict. Of a near one, 218 ms pass before the third question has gone out, and 131 are the last answer's timeout.

## What failed, and what was not built

- **Members were left out.** With only the longer limit, a deputy decided its prepared view 20 ms before the old root's invitation came by a way round. At 250 ms, 15 of 70 partial cuts under traffic had a short view, against none.
  A root that replaces the sequencer now waits three and a half round trips from its suspicion, and none of the 70 has one.
- **Passing by an unreported newcomer in every call.** A device that attached and never reported was then never called, and so never recorded (V13). Only early calls do so now. The figures above are from before that.
- **Holding sends while the tree lacks the sequencer,** and not only while the way is in doubt. A new root is sure of its place only just before it decides, so no test could tell the difference. Removed.
- **Searches that retry after 125 ms.** Most far targets need a dial, whose repeat costs exchanges just when all sites search at once. Searches now end about when the verdict comes. Not built.
- **Quicker beats on quiet links** would gain about 100 ms by our estimate, since the probes take nearly as long, for twice the beats. Not built.
- **A quick verdict that also rides out a longer route** (B878). We found none. Another member's verdict on a near link could stand in for the allowance, but only where a head crashes.
- **Port unreachable** would help only where a process dies and its machine does not, and a firewall that rejects for 500 ms looks the same. Not built.
- **`unknown` at the install.** A send that the lost sequencer may have numbered waits for a proof in the new view, and is then sent again, which takes two calm waits. To say `unknown` sooner would say less.

**Not explained.** In a run of `storm-4000` before these changes, some isolated sites with idle machines had views at 2.7 and 4.6 s, each followed by a retry. That fits searches that run to their limit of 2 s. Neither the simulator nor the later run showed it.
In the same run 120 leaves at once took 5 s to give a view, against under 1.7 s on the simulator.
