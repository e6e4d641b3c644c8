# B570: a client that joined many groups with backlogs ended its node

**Found by** the `stress` tester, a model.

**How it showed.** A node held 300 kB of unread kept messages in each of 600 groups. One client joined them all, and the node ended with `OutOfMemoryError`, or put the client out as `slow`.

**Cause.** Each feed judged the room by the client's backlog, which does not yet count the pages that other feeds have asked for. So 600 pages of 256 KiB were read at once. Watches, `follow`, `log` and downloads shared the code, and many clients of one group did the same.

**Fix.** `Pages` does all reading, and counts what is read and not yet told, for each client and for the node. The store's thread skips a read for which no room is left, and the feed that was served longest ago goes first.
Reserving a whole page for each read was rejected: a client would then have one read at a time, and its idle groups would each wait for a sync.
The same search found open requests bounded only for each group, while they may name any group. Both now have a bound for the node.

**Test.** `MemoryTest`: the two cases of pages, and that of open requests.
