# Real-time tests that failed by chance

**The problem.** Of four full runs of the tests, each had a failure among those of real processes. `pub` and `status` had also each hung once for 60 s.

**The method.** The parts that use real time ran three times on four cores of a busy machine, with three classes of real nodes at once. They usually have five cores each.

| failure | cause | mend |
| --- | --- | --- |
| "others may be missing" in a whole group | A list of the missing stayed incomplete (G12). | It was mended in the protocol. In 286 cuts and heals since, no list took 0.1 s to be complete. |
| `HostsIT`: a lost host was not judged | The test needed a crashed node to be back within 3.9 s, and it took about 6. A group has no deadline while one of its nodes is restarting. | The scenario has a group in which no node restarts, and the test demands a judged split. It still gets one when every start is 5 s late. |
| `pub` or `status` hangs | Not found. | None. A test that sees a command hang now prints that command's threads. |

**The hang did not come again** in 2,732 runs of the two commands under load, of which the slowest took 6.3 s. Nor did any of 2,002 sends around those cuts wait 0.4 s for its outcome.

| guess | why it was dropped |
| --- | --- |
| The node's loop loses a wake-up. | Its selector is level-triggered, and every cycle ends by writing to its clients. |
| The library drops a status that it cannot read. | Nothing in reading a status throws. |
| Two threads deadlock in initialising classes. | The JVM's log of one `pub` showed a single wait, on a class that depends on no other. |
| A fault script that ran out of time had met the hang. | It left no log, and three copies that kept theirs passed. It starts its subscribers 5 s after their nodes, which a busy machine can miss. |

One guess is left for `status`, which ran from a checkout. `./harrow` rebuilds if a source has changed, and waits in silence for a build that another has begun. That cannot explain `pub`, which ran from a package.
