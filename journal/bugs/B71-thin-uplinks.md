# B71: on thin uplinks the search fills the link that the roll call needs

**How it showed.** At 823493d, 24 real nodes on 64 kbit/s missed half or more of their deadlines, and the slowest heal took 37 s. Thirty groups on 250 kbit/s miss them on the simulator, and many groups take long to form.

**Cause.** After a cut, beacons, dials and probes fill the uplinks. And ranks ignore uplinks, so a root on a thin one cannot flush and rekey in time.

**Fix.** None yet. The review's trials, which were not kept, let a later beacon replace an earlier one and searched less widely. `narrow-split` went from 49 violations to 3, and `narrow-radio` stayed late under ten seeds of twelve.
After B62 and B66, far beacons that replace each other and three helpers in place of all were tried again. Two seeds of `narrow-split` had 1 and 10 violations without them, and 8 and 5 with them, so they were not kept.

**What no design can do.** A key to which both sides of an uplink contribute must cross it twice, after a verdict that takes at least a fade and a round trip. While other traffic keeps a queue of 2 s full each way, that is 4.5 s and two round trips, so over 5 s at any round trip above 250 ms.
Bytes alone are no such limit. Harrow's roll call takes about 550 bytes for each far child, so a root on 64 kbit/s can serve about 36 in all its groups in the 2.5 s that are left; a design that kept roots off thin uplinks would need only one edge for each group there.

**Test.** `scenarios/known-failures/narrow-split.toml` and `scenarios/narrow-radio.toml`, expected to fail.

**Found by** review, and the promise check.
