# B75: the regressions were green by the luck of their random numbers

**How it showed.** At 823493d, under each of six other draws of the nodes' random numbers, two to four of the 78 regressions failed. So nearly any change to the protocol turned an unrelated one red.

**Cause.** They miss real deadlines in some share of all runs, and each was run under one draw.

**Fix.** None yet for the misses, which were not traced one by one. The tests now say so: a scenario in `lab/open-bugs.txt` runs unchanged under ten draws, may lose only time, and is red once all ten pass. `lab/scripts/draws` compares two builds.

The list has the regressions that fail their own draw, or two of the ten. Others, among them `hunt-3520` and `-18128`, fail about one draw in ten, and run under their own alone.

At first a line bounded neither how late a run was nor in how many draws, so a scenario could get far worse and stay green. A regression's line now bounds both, a little beyond the README's figures. At 264e6764:

| scenario | draws that fail | at worst |
| --- | --- | --- |
| `hunt-1058164` | 12 of 40 | a split of about 6 s |
| `hunt-342-shrunk` | 40 of 40 | 6.8 s |
| `fade-then-scatter` | 5 of 40 | 6.4 s |
| `hunt-4316` | 3 of 40 | 7.7 s |
| `hunt-1038301` | 20 of 40 | in five, no view before the heal at 6.8 s |
| `hunt-805534` | 15 of 40 | 159 messages of about 630 unconfirmed |
| `quiet-radio` | 6 of 30 | a split of 5.8 s |

The lines of `known-failures/` and `narrow-radio` still have no bounds.

Two surveyed networks were late in the same way: a site had its install, and then waited 1 to 2 s for the old view's last messages. They may go by a courier that must first dial (O10); that was not confirmed.

At 9505cdda `hunt-5272` heals late under its own draw, and under 5 of 40 against 3 at 264e6764, so it is now listed. In one draw of the ten it is 4.3 s late and has a needless view; draws fail in both ways at 264e6764 too, and none was traced. `hunt-14313` passes its own draw, but is late in 70 of 150 against 44, and is listed too. That is mostly because of [B200](B200-road.md). The promise check, beside other load, had two splits of 5.2 and 5.3 s at 600 ms.
To send a flush without couriers, where the uplink has room, gained nothing in 21 runs.

With wire version 6 the draws have shifted again. `hunt-5272` passes all ten, and is no longer listed. Three that fail their own draw now are, unchanged:

| scenario | draws that fail at bc8af65f | since | at worst, in the ten |
| --- | --- | --- | --- |
| `fade-then-scatter` | 10 of 80 | 6 of 80 | 0.3 s late |
| `hunt-5256` | 1 of 80 | 3 of 80 | a heal 1.8 s late |
| `hunt-2028` | 3 of 30 | 4 of 30 | 12 messages unconfirmed |

`hunt-805534` fails 28 draws of 30 where it failed 22, partly since a burst after a change of view now starts slowly ([B94](B94-large-message-splits.md)).

Six of 400 surveyed networks are late. In five of them most members have the new view in time, and the reports show sites that are still rekeying. Two were traced, and the courier is confirmed: the site has its install, and waits 1.3 and 2.1 s for one or two messages that a courier was given before the call.
To have a member ask its parent for a hole of up to 8 entries, or 24, was tried. Of 120 runs of two such networks 7 were late, against 10, and the slowest split gained 70 ms on average. To ask without a hole made 12 late. That was too little for a rule that sends more because something is late, so none was kept. In the sixth, a site of 190 kbit/s that was cut off took 5.3 to 6.1 s to make its own view; it was not traced.

`hunt-18128` is listed too, unchanged, since its own draw now fails. It fails 16 draws of 30 at 1e3121bf, and failed 11 at bc8af65f: a heal up to 1.2 s late with a needless view, or up to 134 messages unconfirmed at the end. Its own draw passed before [B251](B251-outrun-in-many-groups.md)'s fix; whether that or another fix made it worse was not traced.

**Test.** `OpenBugsTest` for the mechanism; `RegressionTest`.

**Found by** review.
