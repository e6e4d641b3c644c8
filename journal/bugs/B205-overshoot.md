# B205: near its uplinks' limit, a group's backlog drains too slowly

**How it showed.** Ten sites on 348 kbit/s and 572 ms, 44% full, with ten crashes in ten seconds. In three draws of four, from 11 to 594 sends were still unconfirmed half a minute after the last restart.

**Cause.** The capacity was the highest rate ever seen in a quarter of a second, of which a queue can swallow much: 50 to 66 kB/s, where the uplinks carried 43. And the gain rose with time even while a node was idle, to over twice that.
Each burst of a courier's therefore overflowed its queue. Repairs made a message take as long to become stable as the sequencer may run ahead, so the pace could not grow. A site that had much of its own to send was given as many errands as the rest.

**Fix.** For 30 s after congestion the delivery rate is taken over a second, and the gain passes 0.8 only while the rate holds something back (L11). A child's own messages count against its errands (O10).
Of 24 draws with the first two in three variants, and 8 of the final code, none left a send unconfirmed. The slowest sends still wait half a minute: little is numbered during the churn, and there is little room to catch up. A view was late by 2 to 3 s in two of those eight.
A longer backlog also left none unconfirmed, but made views late more often. Pacing the sequencer, larger batches, and more generous windows at links or senders did not cure it.
*Cost:* a burst soon after congestion starts at 0.8 of the capacity. Sixteen random networks were about as before: the slowest sends waited less on seven, and more on five.

**Still open.** Those waits: the p99 is 30 to 43 s under ten draws of `scenarios/known-failures/churn-on-dishes.toml`, which is expected to fail.

On 13 lossy dishes that are 45% full, with an urgent send each second, the backlog outlasts the run. In the survey's network 731500031 the busiest sender misses from 276 to 878 messages, as the draws fall. The sequencer numbers 4 to 14 kB/s of the 12 that are offered, and that sender gets one message in a round of 8 s.
Three mends were tried, once each, and none is kept:

| | missed | what else |
| --- | --- | --- |
| a patient sender may always have 2 KiB unnumbered | 44 | the wait p99 of two other networks rose from 6.6 to 18 s, and from 15 to 23 |
| a root is handed to a site of 750 kbit/s | 310 | |
| urgent messages do not shorten the horizon | 27 | a heal took 29 s |

**Test.** `UplinkControllerTest.aPauseDoesNotRaiseTheRateAboveALimit` and `norDoesABurstThatAQueueSwallows`. The errands' share has no test of its own.

**Found by** a tester.
