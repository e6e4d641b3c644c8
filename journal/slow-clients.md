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

A pipe into `socat` closes its input at once, which looks the same as a client that has gone. Leaving there
and then would refuse the send that is still held for the first view. So the end of input waits up to 5 s,
and only for a client that is owed an outcome or has events unsent.
