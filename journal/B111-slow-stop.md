# B111: a stop takes over 5 s while a client is behind

**How it showed.** One `sub` was suspended with 500 kB queued, and its node got SIGTERM. The process ended after 40 s. P30
promises 5 s.

**Cause.** It is the cost of [B5](B5-stop-drops-queued.md)'s fix. The kernel frees a socket's room in large pieces, so for that
long a slow reader looks like one that has stopped.

**Fix.** Open. A wait of 4 s was tried first, and a steady reader lost a third of its messages, which is worse. What does not fit
the kernel's buffer ends with the process, so a node cannot both end in 5 s and serve a reader that needs longer. Since
[B128](B128-stopping-node-keeps-its-port.md) the next node can start meanwhile, but `systemctl restart` waits.

**Test.** `StoppingTest.oneThatHasJustStoppedDoesNotKeepTheNodeBeyondFiveSeconds`, which is expected to fail.

**Found by.** A tester.
