# B71: on thin uplinks the search fills the link that the roll call needs

**How it showed.** At 823493d, 24 real nodes on 64 kbit/s missed half or more of their deadlines, and the slowest heal took 37 s. Thirty groups on 250 kbit/s miss them on the simulator, and many groups take long to form.

**Cause.** After a cut, beacons, dials and probes fill the uplinks. And ranks ignore uplinks, so a root on a thin one cannot flush and rekey in time.

**Fix.** None yet. The review's trials, which were not kept, let a later beacon replace an earlier one and searched less widely. `narrow-split` went from 49 violations to 3, and `narrow-radio` stayed late under ten seeds of twelve.

**Test.** `scenarios/known-failures/narrow-split.toml` and `scenarios/narrow-radio.toml`, expected to fail.

**Found by** review, and the promise check.
