# A record that a kill cannot spoil

**The problem.** `sub --json > file` loses or repeats a kept message at a kill, since its place is saved apart from its output. It leaves no sign of when it was not running, and fetches no file.

| option | for | against |
| --- | --- | --- |
| **One file of JSON lines, each kept message with its cursor** (chosen) | One write is the whole step. An unfinished line is cut off, and its message comes again. It can be read in ten years without Harrow. | A start reads the whole file. |
| SQLite | a quick start; the export could be a query | A native library in a command that has none, and a copy of a running record may be torn. |
| A consumer that acknowledges after each sync | no cursor | A kill between the sync and the acknowledgement repeats, so it needs the ids anyway. |

- **The cursor is not enough.** A node with an emptied disk tells everything again, so the recorder also knows its ids, as ranges for each feed. An unproved message has ranges of its own, or a forged id would silence the true one.
- **A killed recorder writes no farewell.** Its absence is dated from its last line, so a quiet record gets one every 10 s. That follows an answer from the node, and so also shows a frozen node or a suspended machine.
- **The timeline goes by the recorders' clocks,** since any member can set its own as it likes. The author's time is a column.
- **An apostrophe before every user's text,** and not only before `=`, `+`, `-` and `@`. The shorter rule still turns `007` into 7 and `May 5` into a date, and cannot be undone. No real spreadsheet was run.

`RecordTest` cuts a record at every seventh byte. `ArchiveIT` records 300 orders at two sites through three kills, a cut and an emptied node, and finds each once at both.

**A mark began too late (B2140).** On real processes, a recorder was paused while 800 messages of 50 kB came. Its node put it out as slow, and 623 plain ones were dropped. It then read its backlog, dated each line as it read it, and marked an absence of 0.6 s that began after all of those had been sent.
A line's time says when the recorder ran, and not how far it had come. Only an answer from the node shows that, since it queues behind all that was told before. So an absence now begins when the last answered question was asked.
