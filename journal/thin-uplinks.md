# Roots on ample uplinks, and narrow searches

## The problem

Thin uplinks could afford to idle, but not to react to a fault. In `narrow-split`, thirty groups on 250 kbit/s lose one site of twelve.
Counting bytes by kind showed about 1,000 dials a second just after the cut. The queues that they made caused false suspicions, those caused more searches, and the uplinks were still full 30 s after the heal.
Roots went by hash alone, so most groups did not use an ample site where there was one.

All figures are from the simulator. Most rest on one to four runs, since a run of `narrow-split` takes a minute.

## What each change gained

| change | scenario | before | after |
| --- | --- | --- | --- |
| A declared uplink's class leads the rank (T1) | `narrow-radio-hub` | 1 of 2 draws late | 0 of 4 seeds |
| Narrow searches, three helpers, a third standby, and one allowance for all of a node's long rounds (T5, T7, T8). They were not measured apart. | `narrow-split` | never settled | 8 of 87 deadlines missed |
| A rise of the span must last, on a congested link | `narrow-split`, once verdicts went by beats | 27 of 87, and 17 needless views | 11 and 7 of 87, and none |
| Ways to a lost root are asked for again (T4) | `hunt-804126` | 4 of 20 draws late | 0 of 40 |
| An answer to a search counts even just after the view | `hunt-342-shrunk` | over 1.85 s late in 6 of 10 draws | 1 of 40 |

## Choices

- **An unknown uplink counts as ample.** The opposite would give all roots to whichever site measured itself first, and turn most trees over at the first fault, on networks that have no thin link at all.
- **A class changes only in a view that had another cause.** So it cannot flap faster than the group changes anyway.
- **No sequence number from the root.** Babel's would cost a lead down the whole tree for each increment. The trace showed one kind of stale route: an offer from before the loss, taken up after it. Dropping those needs nothing on the wire.
- **"Thin" is a rate for each group.** At first every uplink under 4 Mbit/s searched narrowly, and all searches stayed narrow for 125 ms. Two draws of the regressions then left a member out 38 times, against 20 in the same scenarios before.
  On a long round trip no answer can come in 125 ms, so that wait bought nothing.

## What failed

- **Finding the class by lasting congestion** (`dev/alternatives/measured-uplink-class.patch`). Packet trains cannot find it, since a thin site is congested before its first train.
  A site finds out only once it is loaded, so the root moved from one thin site to the next. `narrow-radio`, where all are thin, then took 41 to over 120 s to form, against 30 to 49.
  `thin-root` had a wait p99 of 5.9 s in one draw, with a needless view. With the further rule that a site must know of a better uplink, another draw had 33 s, and three.
  Once the root was on a wire, the restarts cost little. The way on is for a loaded root to hand over to a site that is known to be ample, in one step.
- **Doubting the round trips of new edges only.** I guessed that the span rose because new links were first measured under a queue. It was old links: two full queues of 250 ms pass for a longer route.
- **For `churn-on-dishes`,** whose median wait p99 was 40 s against a baseline of 36: a courier's horizon of 60 ms (45 s), starting from the declared rate at the first congestion (40 s), and no repeats of urgent frames on a full uplink (43 s).
  Each had eight or nine draws. All its uplinks are alike, so ranks cannot help. The root's way *in* is full while the backlog drains, and a sixth of that is sums.

## What is still late

In `narrow-radio`, a site that is wholly cut off can take over 6 s to give its verdict. After the root's crash, probes of the dead root fill its site's way in, and answers to the roll call take 1.5 s.

`narrow-radio-hub` holds on 8 seeds of 10. `narrow-split-hub` and `narrow-split-two-hubs` each hold on the five that were run.
Losing the only ample site costs every group its root at once. On one seed 26 deadlines of 90 were then missed, against 16 before, though no message was missed and no view was needless, against 3 and 22.
