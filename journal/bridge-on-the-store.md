# The bridge on the node's store

## The problem

Each bridge kept retained values in memory and compared them with the others by age. Eight open defects came from trying to learn when a client had written,
which cannot be known. A polite rolling restart of two bridges lost 149 of 200 acknowledged values, because a new bridge was refilled at one value a round trip.
A killed bridge lost its wills. A split lost six or seven of 100 QoS 0 readings between two clients of one bridge, and one topic carried 33 messages a second at QoS 1.

## Values and wills

They moved to the node, which stamps a value once and has a disk. The bridge keeps a mirror. Fourteen classes of clocks, kernel times and reconciliation went,
and so did the rules by which a stopping bridge hurried its wills: the node fires what it holds when the bridge's socket closes.

**A value comes twice,** live and from the disk, in either order. The disk tells only the latest, so passing on whichever came first would give 5, 1, 5, 2, 5.
Passing on only live messages would miss what the other side of a split published. So a value from the disk waits 2 s for its live messages,
and for as long as this bridge's own are undelivered. The wait changes only whether something is repeated, never which value wins.

**A will's claim is a hash of the client id and the will's topic.** The id alone was the first plan. But ids are unique only at one bridge,
so one site's `gauge` would have voided another site's will, and every `mosquitto_pub -r` would have left a claim under a random id.

**A send with `"retain":true` is no longer retained.** Each bridge could put it on reading it, but a slow bridge would then stamp an old value over a newer one.

`Uptime` stays. Publications that expire are dated for the node, and with Java's clock a laptop that had slept would date them hours ago.

## Order through a change of view

The node holds sends during a rekey, so a resend of one that was lost goes behind its successors.

| option | |
| --- | --- |
| One in flight on each topic, as before | The order holds, at one message for each confirmation. |
| The node resends puts | The store's first contract. Subscribers would hear 6, 1, 2, 3 at every split. Not built. |
| Tie each send to its view, and go back once all outcomes are in | `unknown` waits for proof from the other members, so under churn a bridge's own clients would wait for it too. Not built. |
| Tie each send to its view, and go back at the next view | Chosen. A sender delivers its own messages, so at the view it knows which are lost. |

Each envelope has a number, and a receiver drops a number that it has had from that run. That makes it safe to resend QoS 0, and gives QoS 2.
A client's own queue no longer limits what it has in flight, so each group has a fair queue, in which a retained topic is a flow too. That replaced two classes that kept those orders.

## Telling a subscriber of a gap

A closed connection is the only signal that every client sees. Closing at each merge would make a clean session miss its own side's messages while it reconnects,
and a notice under `GROUP/` would reach programs that parse all of `GROUP/#`. So there is a topic under `$harrow`, and in MQTT 5 a user property.
A 3.1.1 client that does not subscribe to that topic is still not told of a split.

## Measured

`bridge/scripts/rate.py` sends QoS 1 on one topic from one bridge to another. Three nodes, both bridges and the script shared two cores. Mosquitto 2.0.11 ran in turn, as one broker. Each cell has the range of three runs, a second.

| the client has in flight | before | now | Mosquitto |
| --- | --- | --- | --- |
| 20 | not run | 615 to 674 | 25,900 to 46,000 |
| 1,000 | 33 | 7,540 to 7,740 | 43,800 to 49,300 |

So Mosquitto is not matched. A confirmation takes 30 ms, and a lone group gets 256 of the library's window of 512, which allows 8,500. A profile of the bridge showed no one hot place.
The next gain must come from a faster confirmation. Retained publications reach 1,700 to 2,200.

A new node and its bridge, 600 ms from 1,100 values of 300 bytes, served them all 9.4 to 9.5 s after the node's start, in three runs. Before, a bridge had 100 after a minute.

## What a random run found

MQTT.js published at each QoS, retained and not, at three bridges, through some twenty cuts, pauses and restarts in 75 s. At 80 ms, cuts and pauses alone lost and repeated nothing. Restarts found the rest.

- The watch began one turn of the event loop after the first view, so a value right behind that view passed for a plain message.
- 28 retained values were missing at every bridge. That was blamed on the highest number seen, which would drop a put that a busy node had turned away and that then followed its successors.
  A test showed that fault, and a replay window mended it. But MQTT.js also fails its own queue when a connection closes, and that run did not record which values were acknowledged. A later one did, and missed none.
- A value that was heard live before the node had caught up could be cleared without a word. This was found by reading, after a dashboard kept a value that was cleared, probably while it was disconnected.

At 600 ms the store outran a backlog of live values by more than 2 s after some heals, and up to 41 of a topic's 282 values at another bridge were followed by the winner again. All bridges still ended equal.
