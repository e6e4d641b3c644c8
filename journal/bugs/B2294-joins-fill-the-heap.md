# B2294: clients that only join and read end the node

**Found by** the model tester of the node under stress.

**Symptom.** With 600 groups of one kept message each, the node ran out of memory at its 82nd client, or its 61st on the JVM. Nothing was refused first.

**Cause.** Clients and groups each had a bound, and their product had none. A pair takes up to 3 kB. What a client had left stayed in memory until it disconnected.

**Fix.** `Joins` refuses beyond 16,384 pairs, after it has let go of what clients have left. Every client may have four, so a command and the node's own clients still get in. The cost is that more than sixteen clients cannot all be in 1,024 groups, which worked while nothing was kept.

**Test.** `JoinsTest`.
