# Holding sends after a verdict

**The problem.** A review showed two ways in which a message was sealed under the key of a member known to be gone. A member that left after
answering a call stayed in the next view, which opened although its terms named the leaver: 15 of 15 runs. And a member went on sealing after its
own verdict, for as long as no call came: all 600 s tried, under a false root. The lab saw neither, since no client can tell what its node knew.

**What ends the hold.** A verdict may be wrong, so a hold needs an end other than a new view. That end must be evidence from after the verdict.

| option | why not, or why |
| --- | --- |
| Always change the view | Every mended tree would cost a rekey. |
| Wait until reports cover the member again | Reports from before the verdict do that too. The model's `HOLD_ENDED_BY_OLD_ACK` fails. |
| Ask the member directly | The direct way is what has just failed. A question that is relayed needs its own frames and retries. |
| Put an empty marker into the order, and wait until it is stable | Chosen. O2 and O4 already carry it through any repair of the tree, with no new frame or timer. |

**What failed.** At first every hold sent its marker at once. In `quiet-radio` that put traffic from thirty idle groups onto 400 kbit/s uplinks
just as they changed views. Under six seeds the slowest split took 4.4 to 6.5 s in place of 3.5 to 4.5 s, and three missed the deadline. Now a marker goes
out only for a send that is waiting, and the splits of those six runs take exactly as long as before. The price is that the first send
after a wrong verdict waits for the marker, however much later it is made.

**Leavers.** The root could refuse to decide an attempt that lists a leaver. But it may not hold the roster in which the leaver is named, and one false
report would make it refuse for ever. So the view is installed and ends at once. That costs a second roll call in a rare case, and a false report costs at most four.

**A wrong guess.** We expected the oversized answer to be the only way to get a shared link reset from another group. Floods of alarms, calls
and claims did it too, by overflowing the queue of an honest relay (V15).
