# B2192: the timeline put answers before their questions

**Found by** the model tester of TAK and the archive.

**How it showed.** In a burst, 100 of 100 pairs of a plain and a kept message were reversed. With the recorder held up for 8 s, an answer stood 5 s before its question.

**Cause.** Kept messages were dated by the node's receipt, and plain ones by the recorder's reading.

**Fix.** All that comes while a recorder runs is dated by when it was told, and numbered within the millisecond. A kept message has the moment of its live copy, which is in the group's order. A stamp from the node on every message was rejected, since every client would pay for it.

The first fix still dated what a recorder had missed by the node's receipt alone. `ArchiveIT` showed that a backlog then passed what a slow recorder had heard before its kill. `KeptMoments` keeps it between what was heard before and after.

**Also.** An export held an index of all entries in memory, 1.2 GB for three million. It now sorts in a temporary SQLite database: 98 MB, and 160 s against 118 on three shared cores, in one run each.

**Test.** `RecordTest.plainAndKeptMessagesKeepTheOrderOfTheirViewThoughTheRecorderWasHeldUp`.
