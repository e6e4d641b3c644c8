# B193: other groups' bulk makes a key late at a thin site

**How it showed.** Four groups were flooded with `bulk`, and a node was killed. A site on 512 kbit/s had its last key after 10 s. With the same flood in one group it took 2.8 s.

**Cause.** By reading: a flush is sent like any messages, and groups that have their key already flood the link again.

**Fix.** None. With [B192](B192-groups-take-turns.md)'s turns, and a trial in which a flush made its own node's bulk yield, the tester's script took 7.1 s. The trial alone gained at most a second in a test, and often nothing, and was not kept: the floods come from other roots, which do not know of the flush.

**Test.** `FlushBeforeBulkTest`, expected to fail.

**Found by** a tester.
