# Six wrong answers, and the bars of kept messages

Each mend has a test. Those of the next four sections were seen to fail with the mend taken out.

## Sends without outcomes at a stop

A starved node that was stopped under a flood left 433 sends unanswered. The guess was that a client's respite still applied. The cause was wider: the node closed a connection as soon as nothing was queued for it, and a cycle reads only 16 KiB. The test needs no respite to fail.
The node now reads all that waits before it hands over or closes. Before a close it shuts the socket's reading side, so that each write either fails or is answered. It cannot do that before a handover, since a client that got `EPIPE` would drop its backlog.

## An emptied author's order

Its first message named no predecessor, so it was told at once. With a slow clock it also sorted before the older ones, at every node.

| option | verdict |
| --- | --- |
| The first send waits until the node has caught up | A convoy's first order would wait 20 s, and behind a million messages for minutes. |
| Every run's first message says that its predecessor is unknown | Built. Each group's very first message then waited at every follower for an echo of the whole view, or 60 s if one member was silent. Eight tests showed it. |
| It says so only if neighbours have made offers and the node has not caught up | Chosen, with the group's clock for its place. An author with no holder in reach falls under the limit for any message that nobody in reach has. |

Reading the rule showed a second fault. Once a later message had been told, all earlier ones counted as following it, and came in the order of their feeds' hashes.

## A held kept send and a newcomer

Pinning it to its view was one line, but every rekey would then have turned held sends into `unknown`. It now carries its readers, and goes out in any view that has no others.
A file had the same fault and its reverse: its recipients were fixed when the upload began, so one who joined meanwhile got the caption and could never get the file. The parts are now signed again.

## Names withheld from a node with one peer

| option | verdict |
| --- | --- |
| Dial a second member | A handshake for most leaves of every group at a cold start. The thief supplies the addresses, and behind NAT an honest list would never be complete. |
| Put the missing into the receipts' hash | It would bind every member, but registers differ for a while among honest nodes, and sends would wait for them. |
| The neighbour brings another member's signature (G12) | Chosen. It takes two short frames on links that exist. |

At first the requests went at once. In a test with ten groups on 256 kbit/s, keys were then late 20 s afterwards: 3.5 of ten groups against 2.1, over 50 seeds. The requests had joined the burst in which the groups formed, and raised the measured capacity by about a tenth.
Sent 1.5 s later they changed nothing, so beyond one a second they now wait for the register's pacer.

Another model then read the rule, and got round it in three ways. The signature left out sightings, so an honest witness signed a short list. And one signature served for the whole run, so it outlasted a split, and a view that listed the lost device as a visitor.

## Repeats and losses after a kill

A repeat to a client without a cursor cannot be ended: only the client knows what it read. Writing before telling would turn the repeat into a loss, and let one disk stop a group. It is now among the limits.
But the node did choose the loss in one place. A live message counted as read once it was queued, so a client that was behind never had it after a kill. It is now unread on the disk while it is only queued.

## Payload on a thin uplink

These are `store-costs kept-thin`, for 1,000 messages of 200 bytes.

| change | payload, of all bytes both ways | time |
| --- | --- | --- |
| before, one run | 53% | 14.6 s |
| long pieces are never sent twice (L4), four runs | 65 to 73% | 10.6 to 12.3 s |
| each message is written as its difference from the last, and runs are twice as long, three runs | 75 to 78% | 11.1 to 12.0 s |

That is still only 36% of the link's own rate. Five seconds go on the slow start, and one on the round trip between two replies.

## Sends a second

The bar of 5,000 is missed. These are `store-costs kept` on 32 idle cores, three runs of each in turn.

| change | before | after |
| --- | --- | --- |
| a sender checks no signature of its own, with all else since `564a5c32` | 3,343, 3,376, 3,893 | 3,212, 3,538, 4,108 |
| a transaction takes 64 jobs, not 1,024 | 3,835, 3,637, 3,682 | 4,022, 4,248, 3,522 |

The first took the sender's own thread from about 145 to 52 µs a message. No thread now needs over 120 µs, so 8,000 a second should be possible. But the 1,000 open sends pass each stage in a few clumps, and the stages' times add up.
I guessed that the store made the clumps. Smaller transactions gained 9% at the median, which is within the noise. A receiver still takes hundreds of messages in one cycle, with a signature to check for each. One signature for each transaction would end that, and was not built.

## Memory

What waits for the disk outlives the young generation, and the serial collector grows the old one to its limit before it collects there. After 100,000 sends the node had 141 MB and was still growing.
The store's thread now asks for a collection at 40 MiB, or twice what was live. The node then had 126 MB, and 125 after a million. A smaller heap for all would take the room that clients' buffers are promised.

## `blinking-dishes`

The camps' worst catch-up of 15 s was not theirs. Listing each late delivery of one run showed that those crossed the convoy's uplink, to or from it, so the report now names them apart.
Between camps the slow ones followed slow heals of the view. The convoy again had four parents in ten seconds, and each began the comparison afresh. Keeping a neighbour until its reply has ended would save most of that, but it closes a ring in the echo, and was not built.
