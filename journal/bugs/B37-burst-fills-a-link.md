# B37: one burst stopped a group, and held a revocation back for a minute

**How it showed.** A device granted only another group sent a node 3,000 claims, or 12,000 calls. The node passed them on to a
link of 64 kbit/s, where a revocation then waited 65 s, and a send 87 s. False pulses of the backbone did the same, and so did
frames that draw a reply.

**Cause.** Frames were passed on until 512 KiB were queued in the control lane, which is in order and outranks messages.

**Fix.** Revocations have a third lane, with its own window and repairs, which is served first (L1). Letting them jump the control
lane's queue was tried, and was not enough: they then waited 15 s behind its lost chunks. Besides (V15, L15):

- A far link is flooded at 8 kB of control frames. A measured rate will not do, for a peer can inflate it.
- Others' claims and referrals, and all frames for bystanders, each get a quarter of the known rate at most.
- Pulses and calls are passed on at a bounded rate, the latest winning.

**The wire has changed:** a header's epoch gives a bit to the new lane's receipt, which adds a byte or two to the packets of a stream
that has used it. A node that passes on the claims of very many groups delays some ([B112](B112-dropped-claims.md)). A device that is granted
one group can still delay the others on a link between two of its members, though no revocation.

**Test.** `ThinLinkTest` and `ExpressTest`. Of the first, the probes and the half-sent messages passed before too. On real
processes the send had its outcome after 0.1 s.

**Found by.** Review.
