# B5: SIGTERM threw away stable messages that a client was still reading

**How it showed.** A client read 500 messages a second. 700 were `stable`, and its node got SIGTERM. The client got about 240, no
`left`, and the end of the stream.

**Cause.** The loop ended as soon as the last leave had. Whatever was queued beyond the kernel's socket buffer ended with the
process.

**Fix.** After its leaves the node gives up the socket's path, and serves each client until that has all that was queued. It gives
up on one that takes nothing for 4 s, and logs that. Answers to later requests do not prolong this. The cost: a stop takes more
than 5 s while a client is more than 5 s behind and reading, and up to 4 s for one that is stalled. The service's `TimeoutStopSec`
went from 10 to 90. The kernel frees a socket's buffer in pieces of some 32 KiB, so a client that reads under about 10 kB a second
cannot be told from a stalled one.

**Test.** `LifecycleIT.sigtermWaitsForAClientToReadWhatWasDelivered` on a real process, and `StoppingTest` on a turned clock. In
the first case the client now gets all 700, and `left`.

**Found by.** Review.
