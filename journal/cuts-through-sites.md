# Cuts through sites, at 600 ms

*Superseded by [the second timing layer](timing-layer.md): the search for parents and orphans was rewritten (T5, T7, T9). The rule numbers below are those of ebea54a and before.*

**The problem.** [The outside check](promise-runs.md#runs) missed the 5 s of a split with seed 7 at five commits running, lately in one or
two splits of a hundred. I had taken it for one rare case, and mended it from the simulator, where 2 of 192 runs of such cuts were late.

**How it was found.** A scratch build had real nodes note every control frame in memory, and the recorder ran on it ten times: seed 7 four times, and six
other seeds. Eight runs missed a deadline, in twelve splits. So it was not seed 7. What the simulated cuts had lacked was the recorder's *fade 1.7 s
before each cut*, and its traffic, in which one message in 500 has 64 KiB. With those, half the simulated runs failed too
(`regressions/fade-then-scatter.toml`).

## Five causes

1. **An alarm was an event, and a move lost it.** Whoever had the verdict had no parent just then. The new root heard of none, and waited out the
   3.2 s that a member is given to move. Now an alarm is kept, and told to each new parent; and a root that lacks the sequencer needs none.
2. **A new root sent as slowly as an idle node.** On long ways the rate grew from 90 kB/s, and the call waited in the stream behind the messages that its new
   children lacked: for up to 1.3 s. Now the rate follows the copies that the group usually needs (L10).
3. **The end of the old view went up and down on request.** Over a one-way cut some members hear the old sequencer for half a second longer than the new root. The root
   fetched that after the install, and each child then asked for it. Now it is handed up as soon as there is a parent, and sent down unasked, as it comes (V7).
4. **Members moved across the cut.** The deaf side still greets the other, and a move there costs a whole verdict. Now only a fresh echo permits a move (T8).
5. **Nudges outlived the fade,** and drew invitations that arrived in the cut, naming the lost root. The best member then hung from a worse, which hung
   from it, and *both* let go. Now nudges end with the trouble, and only the best of a loop lets go (T4, T9).

## Numbers

Sixteen nodes on the simulator, 600 ms and 3% loss, six or seven one-way cuts at random in each run, each after a fade but in the last column. (The scenario format has no
one-way `scatter`; a scratch build made it so.) These are the runs, of 160, in which a split took over 5 s. Each row adds to the one above.

| | small messages | with 64 KiB messages | three sides, 650 ms, no fade |
| --- | --- | --- | --- |
| 1 alone | 24 | 64 | 21 |
| loops; the tail sent unasked | 7 | 51 | 19 |
| any node may send 1 MB/s at once | 4 | 20 | 14 |
| a window four times as large for urgent frames | 8 | 9 | 15 |
| 4 | 0 | 3 | 0 |
| the rate follows what is owed, instead of the 1 MB/s | 0 | 4 | |
| nudges end; the tail is handed up throughout | | 0 of 320 | |

Those seeds were looked at, and fixed against. On 160 fresh ones each, the three columns went from 68, 93 and 17 to 0, 0 and 1 at 11ab415,
and the median run's wait p99 from 5,152, 6,995 and 4,544 ms to 4,282, 5,174 and 4,320.

With real processes, the slowest split of a run had been 4.7 s at best. In eight runs of the same seeds it was now 3.3 to 4.1 s.

**Why not simply 1 MB/s.** It overran `satellite`'s uplinks of 1 Mbit/s: 2 of 80 seeds missed a split, against none. The rate that follows the group also
made the special first rate for networks without labels needless, and it is gone.

## What failed

- **Handing up throughout first made things worse:** 15 of 320, against 4 of 160. A parent's empty run, which only says how far it takes the child to be, was
  counted as what it held.
- **The rule for loops made a livelock,** on `rough-links`, under 2 of 24 seeds. A member that bridged two sides saw no more harm in moving back under its former
  parent, by then its child. No test had it, and nor had 40,000 hunted seeds (`regressions/turned-tree.toml`).
- **Waiting for a fresh echo made another:** a bridge kept replacing its offer, and so never saw the root's turn pass.
- **A root now yields to a better child,** and a review found that hearsay could give a child a false site, and so a false rank (`FalseSiteTest`).

**Wrong guesses.** That the fault was in the mending of the tree, where I had looked for it each time: in six of the eleven splits that I read the tree was whole by
1.6 s, and the time went on moving messages. And that a rare failure needs a rare cause.

## Sides that meet in one member

The next outside check passed all of the above, and missed the 10 s with a fresh seed, 5727: a cut left a group's root linked to one member only. This time I gave the simulator
the recorder's kind of cut at once. **Half of the runs failed, before the changes above as after,** although no hunt had shown it: the hunt cuts only between whole sites, or into sides.

| five such cuts in a run; runs that missed, of 240 | missed | wait p99 if the cut is a clean one of 3.2 s |
| --- | --- | --- |
| no move to a child that is the ideal parent (dropped) | 111 | 3,805 |
| no move to the ideal parent at all during a merge | 96 | |
| and the bridge does not wait for its root | 8 | 4,211 |
| or waits one round trip | 11 | 3,875 |
| **or two** | 10 | 3,805 |
| and even the best root looks for the few that it misses | 0 of 480 fresh ones | 3,834 |

The bridge had waited 3.3 s for a root that had just spent a second failing to reach the other side. Not waiting at all turns trees over at every short cut, which cost a tenth
of the wait p99 there, so it waits two round trips (`SingleBridgeTest`). The first row was partly my own doing: a member told its former parent to follow, moved back to it in the same tick, and so cancelled the request.

[A later check](bridges.md) found this cut late again, and the bridge now waits one.

**Left.** Control frames still share one ordered stream with messages. A second stream would let a call overtake them, but an answer relies on that order (V3).
