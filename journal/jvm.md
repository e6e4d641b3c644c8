# How a node's JVM is set up

A node has 0.06 of a core, compiler and collector included, and 200 MB. It must take clients within
1.5 s on one core. In a run of 150 s, the JVM's own work is a large part of that.

Measured with 12 real nodes on loopback, all in 15 groups, each delivering 900 messages of 64 to 512
bytes a second and sending about 330 packets. Each node also sent 75 messages a second, ten times what
one does in `relief-300`. The machine was busy with other work, so the variants of one row ran at the same
time, once each; figures from different rows cannot be compared. CPU is cores for one node.

| question | run | variants |
| --- | --- | --- |
| compilers | 25 s | C1 and C2: 0.136, of which 0.029 compiling. C1 alone: 0.103. C1 alone at a tenth of the thresholds: **0.091** |
| compilers | 60 s | C1 and C2: 0.110, of which 0.042 compiling, 125 MB. C1 alone: about 0.07, 69 MB |
| young generation | 25 s | **8 MB**: 0.091, 11 pauses. 2 MB: 0.093, 48 pauses. The median is 0.7 ms for both |
| more inlining in C1 | 30 s | 0.079 against **0.077** |
| huge pages | 30 s | 0.064 against 0.077 |
| huge pages again | 25 s | 0.091 against **0.089**; the first collection took about 40 ms against 13 |
| a rest between cycles | 30 s | **none**: 0.076. 4 ms: 0.073. 10 ms: 0.067 |

**C1 alone.** With C2 the node's own thread was hardly faster (0.054 against 0.058 in 60 s), and the
compiler cost ten times that gain. This works only because the cipher is native: under C1, the JDK's AES
is 25 times slower. On a machine without libsodium, try `HARROW_JAVA_OPTS="-XX:TieredStopAtLevel=4
-XX:CICompilerCount=2"`.

**Wrong guesses.** Writing JSON was expected to dominate; it is 7% of a node. The profile is flat, with no
Java method above 2% and a quarter in the kernel. A node wakes about 300 times a second among many other
processes, so the likely cost is cold caches. Huge pages seemed to confirm that and were switched on, but
the gain did not repeat and the first pauses grew, so they were off again, until [a test with more nodes](processor-time.md). Resting up to 10 ms between cycles
saved 13% in both of two runs. It is not done, because it would add that much to every hop of a view change.

**One jar and an ahead-of-time cache.** The build merges all jars into one without Bouncy Castle's signature,
since the JVM caches no class from a signed jar. It then rehearses a merge, traffic, a leave and a crash with
four nodes, and makes the cache from one of them. With it, a pause is 0.7 ms rather than 2.1 at the median.
From the start script to `hello` on one core took 0.45 to 0.64 s with it and 0.69 to 1.27 s without (five starts each).

A node's first two collections copy what start-up left behind, and take 4 ms or more.

**The heap's bound** comes from flooding three nodes with 60 KB messages in 15 groups until they refused most.
A heap of 136 MiB then meant 203 MB resident, and 124 MiB meant 190 MB.
