# B548: a burst just after a troubled merge kept a site from its key

**Found by** the trial `hunt-805534`.

**How it showed.** The root numbered 1.3 MB at once. A member then joined, and the far site needed 14 s to fetch that before it could have the key.

**Cause.** The root had measured 866 kB/s within its own site. The far site hung from another member, and its uplink became known only a view later, when nothing lowered that rate any more.

**Fix.** An inherited rate follows the known uplinks down until an entry has been timed. A view that follows an unsettled one starts slowly.
A bound that ends when the view settles did nothing, since the first small acknowledgement settles it. A slow start from 256 KiB alone did not help either, because the next view still went by the old rate. Only the trial's own ten draws were run with the fix; draw 22, which also failed before, was not.

**Test.** `hunt-805534`, whose draw 9 failed without it.
