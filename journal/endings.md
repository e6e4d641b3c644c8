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

## A node's stop

**The problem.** A node counted as stopped once its groups were left. A connection then had a deadline of its own, at which it closed whether or not a request at the disk had been answered (B1201).

**The choice.** `Shutdown` owns the phases, and is over only when nothing is owed. At 2.5 s it answers for the disk: `refused` if the job could be cancelled, and otherwise `unknown`. A connection no longer waits for answers, since none can be open.
Closing every open send as `unknown` in `Sends` would have been shorter, but forgoes the true refusals, and leaves a `log` or a `reload` unanswered.

A write at the disk also honours its `hold_ms`. That alone must not call the disk failed, or one impatient client would alarm every watcher. A hold of 0 means "do not hold" and sets no deadline, so it keeps its 5 s.
A pause of the node used to count as one second at the disk, which a test showed to be all of a short hold. It now counts as none.

**In 1,000 groups** a stop took 7 to 8 s. Thread dumps every 70 ms, with a core for each of three nodes, showed:

| where | share of the dumps | growth |
| --- | --- | --- |
| `Groups.find`, a search of a list, for every open group after each group's end | 76% of the main thread | cubic |
| `Lanes.roomFor`, which counted every lane for each piece | 17% of it in another run | quadratic |
| `Replicas.mayAsk`, which asked every group for each that wanted to ask | 72% of the store's thread in that run | quadratic |

What is left is linear: the other members make 1,000 new keys, which takes each 2 s of a core.
On a quarter of a core the leaves ran into their deadline, and the stop took 4.9 to 5.4 s, since ending 1,000 groups takes time too. So the deadline comes half a millisecond earlier for each group.

## A consumer that outlives its node

**The problem.** What a program handled after its node had stopped came again to its next run, and a run that reconnected was told what the run before had acknowledged (B666).

| option | verdict |
| --- | --- |
| Withhold live messages too at a stop | The disk may never hold them, so a repeat would become a loss. It also misses the message in hand, and those in `sub`'s pipe. |
| Let the shell that serves a backlog save acknowledgements | It dies with a container or a reboot, and the next node may start before it ends. |
| The library saves them in a file | Chosen. "This consumer has handled that id" stays true whatever happens to the node, so the file can only remove repeats. |
| One client for each name, and no `after` | It breaks two default `sub`s, and programs that follow the manual. |
| Tell a first join what its consumer had (`kept_had`) | Chosen. Only the client knows which word was there before it, so the client remembers it. |

**What remains.** A program on the bare socket must keep its own late acknowledgements, and one without a place to write gets the repeats. `kept_had` cannot name a feed that the disk has yet to hold.
