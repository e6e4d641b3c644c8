# A stricter judge

**The problem.** A review of the lab showed runs that passed without being judged. One stalled client, or one link a little past
the limits, suspended every deadline for its whole group: a split of 12 s under a stall gave "0 judged" and "No promise was broken".
Missed messages and needless views did not change the exit code. And `cascade` judged 1 of its 66 changed sides without saying so.

**Who is behind a bad link?** A link has two ends, so the format's "members behind it" needs a rule.

| option | why not, or why |
| --- | --- |
| Excuse both ends of every bad link. | One remote site has a bad link to every other, so this excuses everybody, as before. |
| Hold each well-connected cluster to the deadlines on its own. | This excuses nobody, which is more than the format asks. |
| Hold the largest cluster of each side, and excuse the rest. | Chosen. It treats a bad link as a cut that a view may ignore, so a way round excuses nobody. |

**Stretched deadlines** apply to a whole side. To demand a view within 5 s from the members that are not behind a slow link would
reward evicting those that are. The "least rate" of an uplink includes twice its traffic, so every limit but the queue's stretches before it lapses.

**Freezes.** A thread that wakes late may only have been starved, and then overloaded nodes would excuse themselves. Real-time priority
needs privileges that the lab may lack. So the thread subtracts its time on the run queue, which the kernel counts, and the lab's own
garbage collection. In a run of four real nodes on a machine that was 100% busy, it found the one planted stop of 2 s, and nothing else.

**A wrong guess.** The first version took the time of the largest message from the epoch before an event too. That epoch can be
minutes old, so a burst that was long over still lengthened the deadline. Only the doubling now looks back.

**Result.** The stricter judge failed none of the 58 regression scenarios that the old one passed, and none of the hunt's seeds 1 to 3,000.
The hunt invents no link in the stretched range, and none of its stalls lasts long. Those cases are tested with histories written by hand.
