# A drill at the start

**The problem.** With [the span mended](span.md), the slow messages that remained were in the first five seconds of traffic and in the first
fault, which caught twice as many as a later, larger one. Nodes were late for their polls just then, and nowhere else in calm. Every JVM was
loading, linking and compiling the same code at the same moment.

**Options.** A 75-node copy of `relief-300` on 8-core machines, four seeds, each run on a machine of its own. The machines differ by a third in speed.

| | wait p99 | calm wait p99 |
| --- | --- | --- |
| as it was | 804, 818, 882, 799 | 753 to 866 |
| compile at the start what the build's training run compiled | 837, 774, 764, 878 | 651 to 720 |
| ignore the training run's profiles | 717, 743, 831, 775; again 809, 906, 715, 777 | 662 to 1,032 |
| that, and compile five times later | 866, 853, 894, 970 | 798 to 1,106 |
| a drill | 578, 840, 634, 595 | 378 to 905 |
| **a drill, and ignore the profiles** | **577, 630, 630, 585** | 396 to 500 |
| that, and compile three times sooner | 940, 656, 620, 1,288 | 521 to 1,614 |

**Chosen:** the drill (`node.drill`). On a thread of its own, six make-believe nodes in memory go through traffic, splits, heals and a crash. It
shares no key, socket or counter with the node.

**The price** is about a second of processor time at each start, half of it compiling. If traffic begins while hundreds of drills still run on
one machine, they make it slower; that is my reading of the 840, the 940 and the 1,288. With one or two cores it would starve a node as it rejoins, so there the
launcher leaves it off and compiles from the profiles as before. Those machines gain nothing from it.

**A wrong conclusion, undone.** The drill had been [built and thrown away](processor-time.md#wrong-guess-cold-code), because faults got slower with it.
Probably it made the start busier, and so the spans wider. An experiment that makes no sense may be showing another bug.
