# B134: many granted devices can fill a node's memory with replies

**How it showed.** Sixteen members each asked for a list of 1,000 revocations sixteen times, and took no answer. The node queued more than the 16 MiB that all links together may hold. No test goes on until the heap is full.

**Cause.** The bound (L16) leaves out the first 2 MiB that are queued for each member, since a group's own frames can be as much, and share their arrays.

**Fix.** The small replies that a link queues while it acts on its peer's own frames, and all of its express lane, now count from the first byte. Tails and installs do not, or an honest flush could reset links. A question about revocations waits until the last answer has left.
The cost: if blank nodes ask one node for over 16 MiB of lists at once, some of their links are reset, and they ask again.

**Test.** `HoardTest.manyMembersThatLeaveRepliesQueued` and `orSmallOnes`.

**Found by** review.
