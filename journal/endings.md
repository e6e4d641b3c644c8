# An ending assumes nothing that nobody confirmed

## `sub` and the reader of its pipe

**The problem.** `sub` acknowledged what it had left in a pipe if the reader outlived it, and all that a reader had pulled into its own buffer. A polite stop during one job of 8 s lost 17 of 20 orders (B1112).

**The choice.** The only sign that a reader gives is that it reads on. That shows it to be done with the lines that it had, and to have taken up the next. `Uptake` holds that one rule. `Handover` arranges for the sign to be given:
each portion goes into an empty pipe, has at most twice the lines that the reader last took at once, and never includes the last line that waits.

| option | why not |
| --- | --- |
| Only stop acknowledging the unread rest | A Python worker reads 8 KiB ahead, and would still lose that. A worker that drains the pipe after a signal would have 64 KiB of orders twice. |
| One line at a time, always | It is exact, but a reader that polls twice a second looks just like a worker, and would get two lines a second. |
| Size the portions by how long the last took | A buffering reader's time belongs to the portion before, and on paper the size grew without bound. |
| Wait only 10 s for a reader at the end of `--count` | A worker with longer jobs would have nearly every order again at each run. |

**What remains.** A reader that buffers and is stopped gets again what it had handled of its last read. One that reads only after `sub` has ended gets everything again, and `sub` says so. A filter in between is the reader, and nothing shows what lies behind it.
