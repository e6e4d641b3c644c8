# B669: a full disk held up another member

**How it showed.** A member got no `caught_up` and no gap. I had guessed at two failing disks, but one and a newcomer are enough.

**Cause.** A bypass ends the echo, so that no ring waits for itself. At the hub of a failing node the same link was the only way for it.

**Fix.** A node that has a failing neighbour passes the echo on over every link.

**Test.** Those seeds, in `HuntTest`.

**Found by.** [The store's hunt](../store-hunt.md), seeds 31, 209 and 366.
