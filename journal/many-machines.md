# Stopping at 300 machines

**The problem.** The whole network is 1,000 machines, and is to be run only when its smaller copies hold. 10 machines held.
75 broke the promise on deadlines twice, and 300 broke it once and then, on a later commit, eleven times.
[docs/scale.md](../docs/scale.md) has the figures.

**The decision.** The full size was not started. Both causes, a path that stalls and a head that fills its machine, grow more
likely with more machines, so the run would have cost some 350 core-hours to show the same again.

**Wrong guesses.** We expected trouble from four cold JVMs on a core, from slow first packets, and from the lab's own cost.
Groups formed in 4 to 16 s, and the lab took 0.04 to 0.06 cores. Nor were the first members to be put out on hot machines:
theirs were more than half idle. And the mean hid the heads: with machines 41% busy
on average, one was at 93%.

**What was tried.** Between the two runs on 300 machines came patience after late answers (L9) and longer ticks on a busy node (L6).
The busiest node's packets fell from 5,642 to 4,600 a second, which was not enough on a slower set of machines.
