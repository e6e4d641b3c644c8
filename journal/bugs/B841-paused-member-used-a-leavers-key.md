# B841: a member that had been paused sent under a leaver's key

**Found by** a model that read the list of limits, and doubted this one.

**How it showed.** A member was paused and put out. Another then left, and its leave was confirmed. The first woke, and at once sealed a send in the view that it had shared with the leaver.

**Cause.** Only a verdict held sends, and the node had yet to notice that the others had given it up. Its own clock showed the pause all along.

**Fix.** A pause that is long enough for a verdict holds sends until a marker is proved or a new view comes (O13). That covers a view whose install waited in the socket too.
*Cost:* one marker for each group after each such pause, and a send with no hold is refused until that is proved.
A silent cut still looks like a delay at first. A node that is stopped in the middle of a cycle finishes that cycle by the old time.

**Test.** `BackFromPauseTest`.
