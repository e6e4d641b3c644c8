# When a client stops reading

The API promises a bounded buffer, no silent gap, and that a full buffer holds its group up for at most 2 s.
This was decided by reasoning; no variant was measured.

- Putting a client out as soon as its buffer is full holds nobody up, but one burst then expels every
  client that is a little slower than the network.
- Holding the group for 2 s from when the buffer fills treats bursts well, but every stalled application
  then stops a whole group once, and one that reads a trickle can do so again and again.
- **Chosen:** the 1.5 s of patience run from when the client first had 1 MiB unread, and the group is held
  only from 4 MiB until it is back under 1 MiB. A burst crosses both marks at once and gets back-pressure.
  At the load of `relief-300` a stalled client needs some seconds from one mark to the other, so it goes at once.

The last client of a group stays attached while the node leaves for it. Detaching it first would let the node
acknowledge messages that nobody was given, and a sender would hear `stable` for them. Only at 16 MiB, which
bounds memory, is a client cut off before the leave.

## When many stop

Those marks bound one client, and a node takes 256. At first, above 40 MiB for all together, the node closed the
connection that held most. That broke the contract: the client lost messages that had been acknowledged, and heard
no `left`. Sixteen clients that stopped together were enough (`SocketIT`).

Nothing that is queued may be taken back, so the bound has to act before the queueing.

- An equal share each is 160 KiB, which would make every burst expel a lone client.
- Spilling to disk puts plaintext there, and blocks the loop.
- **Chosen:** a client may hold half of what the others have left of 32 MiB, and at least 32 KiB; the marks
  above are fractions of that. Switches share their packet memory in this way. A lone client sees no change.

The queues had held JSON, in which a message can be six times its size, once for each client. Now they hold the
notices themselves, shared, and a line is written afresh if the socket took only part of it. Three other things grew
without regard to the reader and now draw on the same allowance: views, the answers to requests that had been read
together, and the outcomes still owed.

With 250 clients that stalled one after another, each in a group of its own, all got their buffers without a gap and
then `left`. The first had 16,000 messages of 100 bytes and the last 409, and the node's peak was 109 MiB resident.
The price is paid by a healthy client beside them: 1% of its sends, made 100 at a time, were refused.

A pipe into `socat` closes its input at once, which looks the same as a client that has gone. Leaving there
and then would refuse the send that is still held for the first view. So the end of input waits up to 5 s,
and only for a client that is owed an outcome or has events unsent.

## A reader beside those that stopped

The price named above was not the whole of it. The outside check stalled twelve clients in turn, and from the tenth on a client that
never stopped reading was put out as `slow`. Its allowance had shrunk to less than one burst, and the protocol delivered a burst
whole, whatever the node could hold.

A reserve for proven readers, or a gentler curve, would only have moved the number from ten to about twenty. Instead the protocol now asks
before each delivery whether there is room, and otherwise leaves the message in the view's log, which has its own bound (O11). A small
allowance then costs speed and no longer a place. Messages that are fetched at a change of view are still handed over at once.
