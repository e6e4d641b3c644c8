# B74: the lab passed splits that take over 5 s

**How it showed.** Splits of 5.8, 6.6 and 8.4 s passed at 823493d. `regressions/hunt-1058164.toml` and `hunt-3411.toml` passed only by such allowances, and the hunt judged 6% of its splits.

**Cause.** A split got 10 s if its side, or any other, had a heal to finish. All the traffic was held against an uplink's slower direction, which doubled the deadlines.
The time of the largest message on the uplink is added, and if the next touch fell within that time, a split was judged only if it had succeeded.

**Fix.** A side has 10 s only if it grows, or has itself still to merge. Each direction of an uplink is judged by what must cross it. The large message's allowance ends at the next touch, and both verdicts count.
That allowance itself stays, as the scenario format has it, so a split of 8.4 s behind 60 kB on 128 kbit/s would still pass. The README names it, with the others that remain.

What then failed had been failing already, and is listed in `lab/open-bugs.txt`: `hunt-1058164` and `hunt-342-shrunk`, in both of which a link of 2 s delays a verdict (B66).
Of the review's three files, the one with an unfinished heal now fails under 5 draws of 10, the asymmetric one under 3 and the one with large messages under 6.

**Test.** Four planted histories in `StrictnessTest`, and `UplinkLoadTest`. The outside check now also gives 10 s only to a side that has to merge.

**Found by** review.
