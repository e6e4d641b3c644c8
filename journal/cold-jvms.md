# Cold JVMs in the simulator

**The problem.** Four JVMs that start on one core were left to the real runs. The simulator had `cold_s`, a guess, which ran by the
clock and took nothing from the other nodes of a machine.

## Measured

`lab/scripts/cold-jvms` runs 12 real nodes, each in 15 groups with 680 deliveries a second, and reads their threads' processor time and
their packets ten times a second. Each row is the median of one run. The machine had other work, and single nodes differ by a third either way.

| | nodes | listens after, s | compiled after, s | to start, ms | then compiling, ms | a packet meanwhile | which adds, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| start, a core each | 12 | 0.8 | 2.2 | 913 | 918 | | |
| start, four to a core | 12 | 3.9 | 7.4 | 1,068 | 670 | | |
| restart under traffic, a core each | 3 | 1.3 | 3.4 | 1,372 | 1,441 | 3.3 times | 344 |
| the same, beside three warm nodes | 3 | 1.5 | 4.6 | 1,156 | 1,201 | 3.1 times | 271 |
| the same, all four of a core | 4 | 4.5 | 13.0 | 1,187 | 1,411 | 1.6 times | 278 |

So a start costs about 2.6 s of a core, as much as half a minute of that node's work. After 30 s of idling, the first messages still
cost 80 ms of compiling.

## The model

Each JVM is one more thread on its machine's core, with a fixed amount to do. It gets what the nodes leave idle, and a node's share of a
full core. Its node listens once the first part is done, and pays three times for its packets until that has added 300 ms.

**Wrong guess.** At first packets cost three times as much for as long as the compiler ran. That fitted the first restarts, and said
that a machine of `hq` would take 13.6 s to heal. Real nodes took 2.9 s. The last row above then showed why: the surcharge is a fixed
amount, however long the compiler is kept waiting.

| slowest heal, and wait p99, ms | real | without cold JVMs | first model | **this model** |
| --- | --- | --- | --- | --- |
| 12 nodes, one of each core restarts | 956, 788 | 538, 299 | 611, 472 | 599, 323 |
| 12 nodes, all four of a core | 2,818, 1,260 | 789, 313 | 1,719, 4,928 | 1,668, 2,373 |
| `shared-cores`, all four of a core | 2,912, 2,138 | 1,060, 1,557 | 13,559, 9,779 | 4,326, 4,205 |

These are single runs, the first model had somewhat lower costs, and in the last real one only the four were held to one core. The model is right to within a factor of about two,
either way. It charges only for packets, so a real node's key agreements and deliveries are in that price.

The measurements are from before the node's drill, which a one-core node skips. One run after it, on a quieter machine, showed the same
start but only 0.4 s of compiling. The scenario keeps the dearer costs.

## What it found

**A view that stopped for good.** In `cold-jvms`, 4,405 messages of one group were missed while every member looked healthy. A child had
installed the view by another branch and moved to a parent so starved that its own install was two seconds late. The parent kept the child's report,
but dropped its acknowledgements, which named an unknown view. The child never repeats one, and the sequencer's backlog was full, so no
new message came to cause another. Early acknowledgements are now kept. The same history then went on, and `EarlyAckTest` fails without the fix.
96 smaller scenarios with cold JVMs did not show it.

| at 4097238, with cold JVMs | violations | missed | slowest split, heal, ms | wait p99, ms |
| --- | --- | --- | --- | --- |
| `frozen-machines` | 0 | 0 | 2,070, 2,191 | 1,553 |
| `shared-cores` | 0 | 0 | 2,108, 1,179 | 4,704 |
| `cold-jvms` | **1** | 0 | **7,122**, 8,209 | 6,179 |

**Still open.** `cold-jvms` cuts a convoy off while all 60 nodes of a valley are cold, and one split of 115 then misses its 5 s. The cause was not
traced. The last two also send at full load from the moment that the groups form, while the compilers still run; the runs on real machines wait a minute or two.

**At b7292d7** the same scenario and seed keep every promise: slowest split 3,684 ms, slowest heal 8,620. Nothing was done about that split in particular, so it may be chance.
