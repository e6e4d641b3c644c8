# B840: under lasting overload, a send waited all its 30 s to be refused

**Found by** the `stress` tester, a model.

**How it showed.** With more offered than the group carried, every send with the default hold waited the whole of it, and then went out stale or was refused. The socket promises a refusal at once.

**Cause.** A wait was foretold from one sample, which is believed for 10 s. So nothing was foretold of a longer hold.

**Tried, and undone.** A queue that had stood for 15 s was judged by how fast it had been going out. That refused an open flood's excess in time, but a tester found that it lost messages in plain use:

- `harrow pub` with a long file on 256 kbit/s had 846 of 1,714 lines refused, where none had been. It keeps 512 sends open, so its queue always stands. One dip in the rate displaced the oldest, which freed its window for the next, and so on through the file.
- Bulk has a rate of nothing while it yields, so 7 of 28 reports were refused beside a burst of 23 s.

Clients that send again were also refused 60% more often in a simulated storm. A late refusal is the smaller harm.

**Still open.** A next attempt should refuse only while a queue keeps *growing*, which that of a client with a window never does.

**Test.** `LastingOverloadTest.theExcessIsRefusedBeforeItsHoldRunsOut`, expected to fail. The others there guard the plain uses.
