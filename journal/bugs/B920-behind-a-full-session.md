# B920: what the fixes of B906 and B613 broke

**Found by** a tester of the fixes, a model.

**How it showed.** Eleven of 30 absent sessions were discarded for 23 MB of payloads. A session ended on a replaced value. One client's "cancel" came before its "go", since the log had the kept messages between them in another order. A local alarm waited for an absent node. A queued clearing did not outlast a restart without `--state`.

**Cause.** B906 gave a session a second queue, and the count of memory, the shared payloads, a subscription's first values and local topics did not allow for it. B613 dropped every plain message, clearings too.

**Fix.** Both queues are counted and saved alike, and a plain message keeps its place whatever the log's order. A subscription's value waits behind any older one of its topic, and a local topic for nothing. Clearings are saved.

**Test.** `FullSessionTest`, `AutosaveTest.andSoDoesAClearing`.
