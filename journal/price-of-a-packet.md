# What a packet costs on the machines of the large runs

**The question.** In `storm-quarter`, 31 of a machine's 73 busy points lay outside the nodes and the lab. Earlier runs put them down to the tunnels that join these machines.
Is that price paid by the packet, by the byte or by the burst? And does a packet between two nodes of one machine escape it?
The answers choose between a slower clock, fuller packets, and one copy for each machine. One large machine has no such tunnels, so six one-core machines were borrowed.

**The method.** A C loop on each machine woke at a fixed tick, emptied its socket, and sent its share of packets to the other five in turn. Each row ran once, for 7 s.
*Busy* is what `/proc/stat` did not count as idle, as the mean of the six. It is out by two points or so, and the machines differed threefold. The loop's own time was 1 to 3 points, or 6 at a tick of 1 ms.

| packets a second, each way | bytes | tick, ms | how they were sent | busy, % |
| --- | --- | --- | --- | --- |
| 200 | 1,400 | 5 | singly | 11 |
| 1,000 | 100 | 1 | singly | 27 |
| 1,000 | 100 | 10 | singly | 21 |
| 1,000 | 1,400 | 10 | singly | 20, and 22 in a second run |
| 1,000 | 1,400 | 25 | singly | 13 |
| 1,000 | 100 | 50 | singly | 8 |
| 1,000 | 1,400 | 50 | singly | 9, and 11 |
| 1,000 | 1,400 | 10; 25; 50 | all machines at the same instant | 21; 12; 10 |
| 1,000 | 1,400 | 50 | five in a row to one peer; those in one call with `UDP_SEGMENT` | 7.6; 6.4 |
| 3,000 | 1,400 | 50 | singly | 26 |
| 3,000 | 1,400 | 50 | ten in a row to one peer; those in one call | 18; 11 |
| 3,000 | 1,400 | 50 | to the machine's own address | under 3 |

**The answers.**

- The price is for bursts, and hardly for bytes. A lone packet, out and in, costs about 500 µs, and one of a burst about 80. So fewer ticks save more than fewer packets do.
- Packets for one peer should leave in a row, and in one call. That saves up to three fifths for a forwarder whose packets are full.
- Within a machine a packet costs 9 µs, so a tenth or less. One copy for each machine is worth building, and its last hop needs no batching for the packets' sake.
- We guessed that ticks which coincide across machines would share the tunnels' wake-ups. They gained one point, which is within the noise.
- These machines are clones with one `/etc/machine-id`. Only `boot_id` tells them apart.
