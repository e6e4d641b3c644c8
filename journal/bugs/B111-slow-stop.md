# B111: a stop takes over 5 s while a client is behind

**How it showed.** One `sub` was suspended with 500 kB queued, and its node got SIGTERM. The process ended after 40 s. P30
promises 5 s.

**Cause.** It is the cost of [B5](B5-stop-drops-queued.md)'s fix. The kernel frees a socket's room in large pieces, so for that
long a slow reader looks like one that has stopped.

**Fix.** A wait of 4 s was tried first, and a steady reader lost a third of its messages. The socket's own buffer is capped at about 400 kB
on most machines. So 3 s after the signal the node writes each remaining backlog to a file in memory, and leaves that and the socket to a shell
(`Heir`), in a session of its own: at first a terminal's hang-up killed it. The node ends, and the client reads at any pace, or days later. The cost: three small processes and the backlog's memory stay until it
has, requests after those 3 s get no answer, and the service needs `KillMode=process`, which was not tried under systemd. A supervisor that kills
whatever the node leaves behind cuts such a client off. As a container's first process, or with no shell, the node waits as before.

Beside 240 stalled clients a stop still took 10 to 13 s. The node handed over one in a cycle, and each cycle tried all the others' sockets again. It now hands them over in one pass, and that stop takes 4 s (`norDoManyThatHaveStopped`).

Each heir had its own copy of what its client was owed, so beyond 128 MiB in all the node still waited: 39 s for 240 clients with 950 kB each, 71 of which lost the rest. Now all share one file with each notice once (`Backlogs`), and an `awk` picks out each client's lines.
That limit is gone, and that stop takes 3.6 s, after which all 240 read everything (`thoughTheyAreOwedOver128MiB`, `eachGetsJustWhatItIsOwed`). It needs `awk`, which every Debian has, and the whole file stays until its last reader has gone.

**Test.** `StoppingTest`, and `LifecycleIT.aClientCanReadWhatWasDeliveredAfterItsNodeHasEndedAndTheNextHasStarted`. Two tests that asserted that
a stalled client is cut short now assert that it can read everything.
The promise check's case of a stalled client now breaks no promise.

**Found by.** A tester.
