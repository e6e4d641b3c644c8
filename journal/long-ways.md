# Finding margin at 600 ms

*Superseded by [the second timing layer](timing-layer.md): nothing switches on a long way any more. The rule numbers below are those of ebea54a and before.*

**The problem.** Splits missed their 5 s at the edge of the promise, on seeds that moved from commit to commit. Tuning until one
seed passed had hidden that. This time each change was judged on 20 to 40 seeds, by the distribution of each run's slowest split.

| `sim`, slowest split of a run, ms | `satellite`: median / 9th decile / worst | late runs | `scattered-satellite`: median / worst | late runs |
| --- | --- | --- | --- | --- |
| before | 4,288 / 4,841 / 5,696 | 2 of 40 | 5,238 / 5,985 | 8 of 10 |
| [couriers](couriers.md) in place of narrowing | 3,957 / 4,694 / 5,681 | 2 of 30 | | |
| bursts paced, urgent frames first (L10) | 3,962 / 4,454 / 5,420 | 1 of 40 | 4,928 / 5,906 | 2 of 8 |
| hang from the best that answers, not the first (T5) | 3,399 / 4,361 / 5,308 | 3 of 40 | 3,235 / 3,783 | 0 of 12 |
| a better member's nudge counts as an answer | 3,286 / 4,215 / 5,022 | 1 of 40 | | |
| shortcuts to the root (T10), standby sessions (T11) | 3,266 / 3,662 / 4,194 | 0 of 40 | 3,161 / 3,864 (shortcuts only) | 0 of 6 |
| the same without the pacing, some commits later | 3,293 / 4,874 / 5,512 | 2 of 30 | | |

Detection was the suspect, and was not the cause. Laying out each roll call's frames in time showed three others.

1. **Depth.** An orphan took the first member to answer, which was often an orphan too. Each level costs a second.
2. **Our own bursts.** One group's held messages, nine copies of each, overflowed the uplink, and another group's install waited
   behind the lost segments. The second copy of an urgent segment went a millisecond after the first, and shared its fate.
3. **Handshakes.** At a root's crash every head dialled a dozen others, several times each, into the one site whose new root they needed.

**Considered and not built:** a lane in which control frames overtake lost messages. A report that overtook an acknowledgement
would make that speak for members who had not delivered, a false `stable`. Pacing removed the losses instead.

**What it cost.** Idle long links are probed twice as often while the uplink has room, and a head holds up to twelve more sessions
for each group.

**What it broke.** Offering a way round sooner let a member hang below one that it outranks. The view's sequencer was then not
the root of its tree, and every send waited for ever in a view that looked healthy. The hunt found it within minutes, and a root
that is not the sequencer now calls the roll (V1). The flaw was older than the change that exposed it.

What is still missed is listed in the protocol's page of that time.

## One-way cuts

The outside check then saw 5.29 s after a one-way cut through every site. The scenario format cannot say that, so the hunt had never
tried it. With `scatter` made one-way by hand, every one of 12 runs was late, by a second at the median.

The side that still hears goes on getting echoes of what it sent before the cut, and took them for answers: a search hung from a member that
could not hear it, and a root waited 2.4 s for orphans of the other side. An answer must now echo the knock. Two smaller faults lay behind
that: a greeting over a link that is down was acted on, and a member kept to a dead tentative call when its own parent brought another.
Afterwards none of 40 runs was late, and the slowest split was 4.4 s. `regressions/one-way-satellite.toml` was late on 5 seeds of 6 before
and on none after.

**It was not the whole of it.** The outside check's same run, repeated, had one other split of 5.64 s. That one was not traced.
