# B193: other groups' bulk makes a key late at a thin site

**How it showed.** Four groups were flooded with `bulk`, and a node was killed. A site on 512 kbit/s had its last key after 10 s. With the same flood in one group it took 2.8 s.

**Cause.** Each group kept at least 24 KiB numbered ahead, however small its share of the link, and all of that must be flushed. Groups that have their key already flood the link again meanwhile.

**Fix.** Bulk's backlog starts from 2 KiB, and is a second shorter while a far link is congested (O8). With ten groups on 256 kbit/s, a crash was settled in 2.3 to 4.4 s under 24 seeds. Before, after a longer flood, it took 5.7 to 12.4 s under eight. The tester's script took 1.5 s.
To make a flush's own node's bulk yield was tried first, and gained little: the floods come from other roots.
*Cost:* a flood of bulk takes a few more round trips to reach its pace.

**Still open,** as a tester showed: 30 kB of `normal` in each of 8 groups, or of `bulk` once each group has had the link to itself, gives the last key after 7 to 12 s on 256 kbit/s. Each group may still number 24 KiB ahead, or go by its earlier pace. No fix was tried for that. The test's case of `normal` is expected to fail.

**Test.** `FlushBeforeBulkTest`.

**Found by** a tester.
