# A TAK server at every site

**The problem.** ATAK's map needs a central server, so a cut-off site loses it. A trial that put each position as a value wrote 7 MB in 30 s at one node, with only 14 units.

| question | chosen | rejected, without being built |
| --- | --- | --- |
| How does a position travel? | A plain send at the priority `bulk`. 300 units wrote nothing to any disk. | A put once a minute as well, to fill a restarted server. It wears the disk, to save one period of reports. |
| How is a client fed? | It reads on from its last revision in one shared picture, as the page's phones do. Filling a new client and waiting for a slow one are then the same code, and cost no memory. | A queue for each client, which needs a bound, and a disconnection or a hole at that bound. |
| When is a marker shown at its own site? | Once the node has saved it. | At once. A refusal would then leave that site with a map that no other has. |
| How long does it last? | From its `time` to its `stale`, both by its sender's clock. | Until `stale` by the server's clock. A box whose clock is a day ahead would drop everything. |
| What of direct messages? | They are refused, with a notice. | Delivery among one server's clients. It would work or fail by where the other person happens to be connected. |
| Who may connect? | An authority for each group and site, and a list of the certificates that stand. | The authority alone, under which a lost phone stays in for ever. |

Changes are written to clients every 50 ms. That is most of the median of 39 to 46 ms in [the measurement](past-figures.md#tak). At 150 reports a second it makes 20 writes a second to a client instead of 150; a server without it was not timed.

**What went wrong on the way.** Three clients each sent 200 markers, 200 lines of chat and positions, while one node was killed, one stopped, one paused, and a server paused until its node put it out. Each got the others' 400 and 400 once, but:

- A line of chat that was sent just as the node came back overtook one that waited for its retry. Chat now has one lane in the outbox. A retry cannot repeat a line, since it goes [under a token](send-tokens.md).
- A feed that wrote 600 markers and closed lost 270. The server had stopped reading it for a moment, wrote to it, and Netty closed the channel at the failed write. It now reads such a client to its end, which saves about 90 more. The rest had not left the feed's own kernel, which discards it, so the manual tells feeds to wait for a pong.
- A deletion's own stale time is often 20 s, so after a longer split it comes only as an expired value. The server then makes a deletion of its own for the clients that still show the marker.
- node-cot 12 refuses a package whose contents have no parameter, so each has one. That is the version which npm chooses for Node.js 20.

ATAK itself was not run, so the package's preferences and the notices' form follow published examples and are unproved.
