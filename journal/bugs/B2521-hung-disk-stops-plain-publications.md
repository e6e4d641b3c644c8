# B2521: a hung disk stops a bridge's plain publications

**Found by** a model tester of the bridge's fixes. After 600 retained readings on a hung disk, no plain publication of any client arrived or was answered until the disk came back.

**Cause.** Since B2430 the node gives a put up only when a plain send waits behind it. But the puts filled the group's window, so the lane never handed that send over.

**Fix.** If all that the node has yet to deliver needs the disk, and the first has awaited it for 5 s, the lane sends one plain publication beyond the window.

**Cost.** Those that need the disk and wait ahead of it in the lane are refused, like those at the node. While nothing plain waits, they all wait for the disk.

**Test.** `WindowTest`.
