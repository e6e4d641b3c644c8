# B1750: a connection that was reset passes as the next from its port

**How it showed.** A user whom the socket refuses connects to the loopback bridge, sends a publication and resets the connection. Linux still hands it to `accept`, and what it sent can still be read.
If an allowed user connects from the same port before the bridge gets that far, the first connection is let in as the second's. A flood of resets made that likely, since each cost several readings and so lengthened the queue.

**Cause.** [B505](B505-another-local-user.md) looks a connection up by its ends, which are unique only among connections that stand.
The reading that a burst shared had a second, much narrower way in: it forgot that ends had been judged if the table skipped their row, and could then hand their owner to the next connection.

**Fix.** A client's row counts only if it was read while the server's own socket stood. So that socket is checked after the reading, and a burst notes only sockets that were waiting before their clients were read.
The list of judged ends is gone, and a connection that was reset costs no reading.

**Test.** `TcpOwnersTest`. The skipped row has no test, since it cannot be brought about at will.

**Found by** a second reader of the shared reading, a model.
