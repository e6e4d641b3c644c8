# B423: a small file expired behind a large one

**How it showed.** At 256 kbit/s, a file of 5 kB expired with none of it fetched, while 2.8 MB of another crossed.

**Cause.** A pull stayed on one feed, and heeded no offer until it had ended. Kept messages waited for values in the same way.

**Fix.** Files that fill a reply take turns, after any new ones. Kept messages take turns with values.

**Test.** `TurnsTest`.

**Found by.** The `core` tester, a model.
