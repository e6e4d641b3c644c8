# B840: under lasting overload, a send waited all its 30 s to be refused

**Found by** the `stress` tester, a model.

**How it showed.** With more offered than the group carried, every send with the default hold waited the whole of it, and then went out stale or was refused. The socket promises a refusal at once.

**Cause.** A wait was foretold from one sample, which is believed for 10 s. So nothing was foretold of a longer hold.

**Tried, and undone.** A queue that had stood for 15 s was judged by how fast it had been going out. That refused an open flood's excess in time, but a tester found that it lost messages in plain use:

- `harrow pub` with a long file on 256 kbit/s had 846 of 1,714 lines refused, where none had been. It keeps 512 sends open, so its queue always stands. One dip in the rate displaced the oldest, which freed its window for the next, and so on through the file.
- Bulk has a rate of nothing while it yields, so 7 of 28 reports were refused beside a burst of 23 s.

Clients that send again were also refused 60% more often in a simulated storm. A late refusal is the smaller harm.

**Fix.** `Growth` foretells a long wait only for a queue that has been served, and yet has *grown*, in three periods of 5 s in a row (O8). That of a client with a window does not, and one that yields to a higher priority starts afresh.
No more are refused in a period than the queue was gaining, so a wrong guess cannot run through a file.
*Cost:* an overload that ends just after 15 s loses a few sends that could have gone out. One of under an eighth is still refused late, and so is part of what came in the first 15 s of a heavy one.

**Test.** `LastingOverloadTest.theExcessIsRefusedBeforeItsHoldRunsOut`. The others there guard the plain uses.
