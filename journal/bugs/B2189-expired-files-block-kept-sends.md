# B2189: files that had expired blocked all kept sends

**Found by** the model testers of kept messages and of the node under stress.

**How it showed.** After 1,200 files, all expired, and a member's restart, every kept send was refused: "wait for some to expire".

**Cause.** The bound of 1,024 feeds counted empty ones too. An author made room by forgetting one, and only at exactly the bound, while its neighbours kept twice as many and taught them back. A file's parts also outlived its message by ten minutes.

**Fix.** The bounds that refuse count only feeds that hold something. Empty ones have a bound of their own, the same at every node, which forgets and never refuses. A file's parts are deleted when its message expires or is replaced.

**Test.** `ExpiredFilesTest`.
