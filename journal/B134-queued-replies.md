# B134: many granted devices can fill a node's memory with replies

**How it showed.** Sixteen members each asked for a list of 1,000 revocations sixteen times, and took no answer. The node queued more than the 16 MiB that all links together may hold. No test goes on until the heap is full.

**Cause.** The bound (L16) leaves out the first 2 MiB that are queued for each member, since a group's own frames can be as much, and share their arrays.

**Fix.** None yet, and none was tried. Counting them all would reset honest links. Replies would have to be counted apart, or made only as the link takes them.

**Test.** `HoardTest.manyMembersThatLeaveRepliesQueued`, expected to fail.

**Found by** review.
