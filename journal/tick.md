# How long a tick is

*Superseded by [the engine driven by events](event-engine.md).*

**The problem.** `relief-300` cost 0.066 to 0.078 cores a node against a bar of 0.06, and the machine was
saturated for a second at each fault, just when the slowest messages wait. A profile was flat: no method
had 3%. So the cost is in waking and in cold caches, and the lever is how often a node wakes.

Real processes, seed 2, one run each, with 1.4 to 3.6 cores of other work on the machine:

| tick | wait p99 | calm p50 | cores | packets/s |
| --- | --- | --- | --- | --- |
| 8 ms | 852 | 254 | 0.074 | 358 |
| 12 ms | 769 | 276 | 0.060 | 311 |
| 14 ms, and installs passed on at once | 857 | 288 | 0.057 | 295 |

**Chosen:** 14 ms, which is the only one under the bar. The p99s differ by no more than runs of one commit
do, so this shows no gain in the main number, and it costs 34 ms of the calm median. The commit's subject
claims more than that. On a machine with time to spare, 8 ms would be the better choice.

**Wrong guess.** I expected that passing each install on before doing the next group's would shorten the
240 ms that installs take to spread after a crash. It did not change. That time is probably the members'
own work on rosters, which is linear in the group, in code that is seldom run. It is the next thing to try.

**Afterwards**, on a quiet and faster machine, 14 ms gave a p99 of 668 and 707 at 0.039 cores. That is no better than
the 529 to 790 that 8 ms gave on other hosts, and there it leaves processor time unused. The two were never run
alternately on one machine until [later](processor-time.md), which led to 10 ms.

The tick is now 10 ms, after [a comparison on one machine](processor-time.md).
