# B1050: a starved node left its own client's sends unread

**Found by** a model that ran the six nodes of [B545](B545-starved-root.md) again.

**How it showed.** One run in five missed 4,682 of 52,500 messages. In all five, sends waited over 70 s, yet hardly any was refused at its hold of 30 s.

**Cause.** The sends had never been read. In a run that was traced, 10,382 of the 10,669 that were open at the end were the slow node's own, and 2.5 MB of them had not even fitted into its socket.
A node read 16 KiB of each client in a cycle. That is 55 of these sends, and this node's cycles were too long for 187 a second. Order and views had been the wrong guess twice.

A second fault hid behind it. The socket asks whether the node is short of processor time, and was told no while the node's packets were full, as a starved node's are.

**Fix.** After a long cycle, a node that is short of processor time reads a socketful, shared among its clients (O12). A starved node always counts as short.
*Cost:* its cycles grow by up to 256 KiB of requests.

| | missed | longest wait, s |
| --- | --- | --- |
| before | 0; 538; 0; 0 | 33; 44; 79; 30 |
| with the socketful alone | 0; 0; 0; 0 | 21; 37; 61; 44 |
| with both | 0; 0; 0; 0; 0 | 6; 9; 6; 5; 9 |

The machine was shared. Other work took part of the slow node's core in the second and third of the first four runs.

**Test.** `StarvedNodeTest.aStarvedOneReadsAllThatCameDuringItsLastCycle`, `PressureTest.aStarvedNodeIsShortOfProcessorTimeHoweverFullItsPackets`.
