# The four bars of kept messages and relays

Four bars were missed. Each was profiled or traced first. Today's figures are in [performance](past-figures.md#kept-messages).

## Sends a second

A wall-clock profile showed the sender's store thread in `fsync` for 40% of its time, and at work for 35%.
Each batch had two syncs, since the sender's own messages got their arrivals in a transaction of their own. And a message is three jobs, so a batch of 64 was 21 messages.

The arrivals now share the transaction that notes the delivery, and a batch grows four times as fast with the time of a sync. The two were not measured apart.
These are `store-costs kept`, in turn, with all three nodes and the client on two cores of a busy machine.

| | sends a second | µs of the sender's processors for each |
| --- | --- | --- |
| before | 4,074, 3,318, 3,482 | 144, 175, 171 |
| after | 4,025, 3,791, 4,387 | 133, 139, 122 |

Two thirds of a receiver's own thread go on one signature for each message. It could check only the last of each cycle, and trust the hash chain for the rest. That was not built.
A message with a bad signature is delivered as plain bytes, and members' cycles differ, so an author could have had one message read in two ways. The sender would have to choose the runs, which needs a new wire.

## Camps catching up

I had expected slow heals alone. A trace of every piece in `blinking-dishes` showed the root fetching from one far neighbour at a time, the oldest first.
A camp that had come back waited 2.3 s behind mostly fruitless asks of two convoys, at 600 ms each, and another 2.5 s behind a convoy's backlog. Each further hop then waited up to 1 s for its offer.

Links are now near, quick or slow (X6). None waits for a dearer kind, the newest neighbour goes first, quick links offer four times as often, and a long reply is passed on while it lasts.
These were measured together, on the simulator, one run each. Times are the slowest, in seconds.

| seed | between camps, before | after | a restarted laptop, before | after | the slowest heal, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 60411 | 5.0 | 3.9 | 5.0 | 4.4 | 3.4 | 3.4 |
| 60412 | 4.7 | 2.8 | 7.4 | 6.3 | 4.8 | 3.4 |
| 60413 | 5.2 | 4.6 | 5.0 | 4.5 | 3.1 | 4.5 |

The bar of 3 s is still missed, for two reasons. Nothing is exchanged before the view, which waits for the convoys: in 60413 it came after 3.7 to 4.2 s, and the messages 0.3 to 0.9 s later.
And a laptop with an old disk holds some authors' messages until the echo of the whole view (H6), which took 1.3 s more. The 3.9 s of 60411 are such a laptop's too.

## A thin uplink

Bulk is allowed the known rate (L10). On 384 kbit/s, which is 48 kB/s, that is 22 kB/s after each congestion and climbs to the whole link in 30 s.
In one trace, payload was 82% of the known rate over a file's transfer, and 62% for 1,000 messages. The known rate was capped at the link's for that.
So a file meets the bar of 70%, and the messages miss it, because they are over soon after the slow start.

| `store-costs kept-thin`, three runs each | 1,000 messages, s | 3 MB, s |
| --- | --- | --- |
| before | 10.6, 11.1, 12.0 | 104.6, 105.9, 107.4 |
| a start at half the known rate, and replies of 240 KiB | 8.6, 8.2, 8.3 | 102.2, 98.6, 102.9 |

The pace had started at half the *capacity*, although X5 said otherwise. By the trace that cost about 1.2 s, and the round trip between two replies 1 s.
With longer replies the pace once ran up to twice a convoy's link, so it now grows slowly as soon as a queue begins. The worst uplink then dropped 1.4, 0.5 and 1.9% in the three seeds above, against 0.5, 0.7 and 2.6.
At 64 kbit/s, in one run each and before that last change, urgent sends during a transfer took 1.47 s at the median against 1.46, and the transfer 50 s against 45.

## The relay

Nothing was changed, since the bar is at the limit of the benchmark. On one core of a busy machine a packet took 17 µs: 53% in the kernel, 13% in the cipher, 14% for the links' own probes, and the rest in lookups.
A C loop that only receives and sends the same traffic, with no cipher and no tables, gives the floor. It changed between these three every 20,000 packets, in two runs.

| | µs for a packet |
| --- | --- |
| `recvmmsg`, and `sendmsg` for each, as Harrow does | 7.5, 7.8 |
| `sendmmsg` | 7.1, 7.6 |
| the same, with fragments forbidden, which saves choosing an IP id | 6.9, 7.3 |

With 2.2 µs for two passes of AES, that is about 100,000 a second before any of Harrow's own work. Batching the sends would gain 2%.
The loopback interface charges the relay about 3 µs for delivery, which a network card would not. No relay was measured behind one.

## Two faults

- **A kept message came twice** in seed 60412, before and after these changes. A live message can come with a restarted node's first view, before the store has neighbours.
  The group's part of the store was then dropped as idle, and with it the note that the message had only been queued. So it stayed unread on the disk. `KeptReturnTest` has that.
- **Sites without UDP lost a relay for good when it restarted.** An outside check found it. Only the first handshake ever went over TCP, and no test network carried TCP. `RelayTest`'s now does.
  Dialling every silent relay over TCP would have tripled a restarted relay's handshakes, so a dial goes that way only on some sign that it must (W8).
