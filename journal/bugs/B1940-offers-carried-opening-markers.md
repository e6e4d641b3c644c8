# B1940: an offer to a new parent carried a view's opening markers

**Seen.** Just after a root was paused or cut off, honest nodes counted rejected frames. Nothing was lost.

**Cause.** A member offers a new parent what it holds beyond it (V7). If the parent held nothing, the batch began with the markers that the terms imply (A5). No frame may carry those, so the parent dropped the whole batch, and the flush had to fetch it.

**Fix.** The offer begins after them. `UpwardTest` shows it; the run with real nodes was not repeated.
