# Backlogs that fed themselves

**The problem.** In [the quarter storm](quarter-runs.md) no split took over 3.7 s, yet sends waited up to 32 s, on machines that were 54% busy and uplinks without a cap.
The longest waits began at different times from 146 s on, and all ended between 179 and 181 s. That is about 10 s after the last fault, which is how long several of our rules remembered trouble.

**The roofline.** A fault that stops a group for *t* leaves a backlog that drains in *t* / (*c* − 1), where *c* is what its busiest relay can carry over what it is offered. In order, no send then waits much over *t* and a calm wait.
So where relays have room, the p99 should be about a split and a calm p99. Anything more is a window's doing.

**The method.** A throw-away trace printed each sequencer's bounds four times a second, and what had held each late send. The four [scenarios](results/backlogs/) are simulated.
Machine prices alone reproduced nothing: the p99 was 1.7 to 2.5 s, and windows held almost no send. Short stalls of the processors and of the machines' networks had to be added.
**Runs of one build differ up to fivefold,** since a group either tips into a backlog or does not. Each figure is one run, and only the traces and the consistent rows prove much.

## What held the messages

1. **A crash cut the senders' windows.** A view that ended with much unnumbered counted as a loss, so each waiting sender fell to half of what that view had numbered, often to 2 KiB. The next crash came before it had grown. Now only a thin uplink that has been full allows that.
2. **A stall passed for a queue.** One delayed packet made a link congested for 10 s, and six limited its site's uplink for two minutes. Now the ends' own delays are taken off, and on a wide path a delay must outlast a stall (L11).
3. **The horizon flickered.** A sequencer ignores congestion while it batches. Whenever its level dipped to idle, the horizon fell from 3 s to 1.2, every entry seemed late, and the smaller limit kept it idle. An ample path now remembers the batching for 10 s.
4. **A starved member taught the limit nothing.** Only acknowledged entries were timed, and views ended sooner than that member answered. So each of its groups heaped 52 kB more on it in every view, and its flushes made heals late.
   An entry that is overdue at the end of a view now counts, and shortens the horizon for 10 s.

| change | scenario, seeds | before | after |
| --- | --- | --- | --- |
| 2 alone, in an early form | `lag`, 2 and 3: wait p99, s | 16.2, 10.5 | 4.6, 23.6 |
| 1 and 2, in early forms | `busy`, 3: the same | 25.8 | 8.4 |
| 1 and 2 | `churn`, 1 to 4: the same | 8.1, 3.4, 3.0, 3.9 | 5.3, 3.3, 3.1, 2.5 |
| | its sends that were held over 1 s for overload, seed 1 | about 700 | 20 |
| 3 alone | `busy`, 3, 5, 6 and 7: wait p99, s | 22.5, 31.3, 5.5, 6.8 | 6.1, 18.6, 5.0, 11.0 |
| 4, without the shorter horizon | `surge`, 1, 2, 4 and 5: slowest heal, s | 7.7, 13.5, 7.8, 12.9 | 7.3, 6.0, 6.1, 9.1 |
| 4 | the same | | 4.2, 5.1, 6.1, 6.6 |
| | its wait p99, s | 20, 28, 24, 33 | 16, 26, 22, 31 |

The first runs of `busy` lasted 44 s and the later ones 36. The row for `churn` also has the first two ideas of the next table, and the later rows have the second. Other work landed between the rows of heals.

## Tried, and not kept

| idea | result |
| --- | --- |
| Number past a full link, up to what the group is known to carry | Worse in three seeds of four of `busy`, since the backlog moved into the flush. It also let a link that falls to 256 kbit/s lag by 628 kB. |
| No slow start towards a new site if the path seems ample, or the view has slack | No gain in `busy`: 8.6 s for 8.4. A root with no far child has slack before anybody has voted, and numbered 1.5 MB for a dish: `hunt-805534` was late in 19 draws of 240, against 3 of 160 without. |
| Tell senders far less while entries wait for a number, so that fewer end `unknown` | No difference in `surge`. In `busy` it won two seeds and lost two. |
| A quarter of the limit until a view after an overdue one has settled | No difference in `surge`. |
| Half the patience in a starved peer's window | No difference, and one late split. |
| The shorter horizon after any late entry | A tree whose own delay is 2.2 s then carried half as much. |
| Change 4 on thin paths too | Their horizon is shorter than a verdict, so a run of crashes took a dish's limit from 42 kB to 10. |
| Ignoring a first delay altogether on a wide link | A link that really fell lagged by 530 kB for 330. So the link's window heeds it, and forgets it with the next packet on time. |

## Thin links

The survey's p95 had risen from 4.9 to 7.0, on satellite links. That is the fifth worst of a hundred networks, each run once. Five of its networks with dishes gave these stretches:

| seed | 9103 | 9124 | 9155 | 9156 | 9177 |
| --- | --- | --- | --- | --- | --- |
| `07deb2b6` | 4.9 | 3.0 | 8.8 | 3.0 | 3.8 |
| before these changes | 6.0 | 7.0 | 9.2 | | |
| with 1 and 2 | 5.2 | 1.9 | 8.8 | 3.1 | 5.9 |
| with all four, and other work | 5.6 | 3.5 | 9.0 | 1.1 | 7.4; 6.0 with 4 on ample paths only |

In 9124 the cause was the first above: senders on an uplink with room were cut to 5 kB while the limit stood idle. 9177 is not mended.
It has a view every 2 s for 12 s. Each numbers a quarter of the limit and leaves the rest `unknown`, and some windows still fall there, since its uplinks have been full. Which commit made it worse was not found.

**Shares must add up after a merge.** Each side's senders had earned a third of the limit among themselves. So when five sides of a flood merged, they sealed 490 kB for a path of 40 kB/s, and ordinary sends waited 20 s behind it.
Now what a sender has earned shrinks as the group grows. With that, and 4 on ample paths only, the flooded 9103 went from 7.3 to 5.4, and 9155 from 9.1 to 9.2 with one needless view. Perishable floods through several faults still make others wait 15 s or more.

**A slow start counted an acknowledgement that left the far site out.** That site's report had overtaken it. The window tripled, and the flush made a heal late in 6 of 400 draws of `hunt-805534`. It now waits for all signers, and none of 300 was late.

## Real nodes

The six nodes of [B545](bugs/B545-starved-root.md), one with 2% of a core, missed no message in five runs of five on the JVM and a full machine. Their longest waits were 44, 30, 28, 3 and 8 s.

## What is left

- **No window adds capacity.** In `surge` the slowest machine is 95% busy for 30 s, in large batches, and delivers 1.9 times its usual load. Groups share it equally, so the busiest wait longest. In `busy` the relays drain at about 1.3 times the offered rate.
- **`hot-valley` under seed 614 has a p99 of 14 s.** In its worst group the root is on a core that is 92% busy, and entries take 3 s before any view ends. Change 4 later lowers that limit by a quarter, and was not run without.
- **What is sealed and not numbered at a merge ends `unknown`,** and a client that sends it again joins the back of the queue.
- **A root that has restarted knows no limit.** On dishes it took 14 s to grow from 6 kB, although the members remembered 47.
- **A stall that reorders packets can still pass for heavy loss.** It needs a jitter of tens of milliseconds behind the stall.
- **There is one owner for a group's bounds, `Window`, but not one formula.** Its slow start, its quarter beside keys and its cap for a member out of the tree each guard a trial on thin links. A link still has a congestion window, a pace and a window for a starved peer.
