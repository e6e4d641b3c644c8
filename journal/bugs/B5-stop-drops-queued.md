# B5: SIGTERM threw away stable messages that a client was still reading

**How it showed.** A client read 500 messages a second. 700 were `stable`, and its node got SIGTERM. The client got about 240, no
`left`, and the end of the stream.

**Cause.** The loop ended as soon as the last leave had. Whatever was queued beyond the kernel's socket buffer ended with the
process.

**Fix.** After its leaves the node gives up the socket's path, and serves each client until that has all that was queued. Answers
to later requests do not prolong this. It gives up on a client whose socket has taken nothing for 40 s, counting time before the
signal, and logs that. A first version waited 4 s, and a tester's steady reader of 5 kB a second lost a third of 3,000 messages:
the kernel frees a socket's room in pieces of up to 72 KiB. So the floor is now about 2 kB a second. The cost: a stop takes more
than 5 s while a client is more than 5 s behind and reading, and up to 40 s for one that stalled just before it. The service's
`TimeoutStopSec` went from 10 to 90.

**Test.** `LifecycleIT.sigtermWaitsForAClientToReadWhatWasDelivered` on a real process, and `StoppingTest` on a turned clock. In
the first case the client now gets all 700, and `left`; the tester's gets all 3,000.
[B111](B111-slow-stop.md)'s fix has since taken away both the floor and the wait: `StoppingTest.oneThatReadsHalfAKilobyteASecondGetsEverythingToo`.

**Found by.** Review.
