# B66: verdicts come late after bad times, and members chase routes to a dead root

**How it showed.** On the simulator at 823493d, a split after a spell of loss took 5.9 s. After a cut through sites at 600 ms, no full view came while the split lasted.

**Cause.** A link keeps the number and spacing of probes that it learned in bad times. And nothing dates a route, so orphans try one stale route after another.

**Fix.** None yet. The review's trials, which were not kept, spaced probes closer on a watched link (5.9 s became 3.9 s) and had only three far children invite orphans (14 late seeds of 15 became none). The whole cure for routes is a sequence number from the root, as in Babel.
Both were tried again after B62 to B65. With three helpers `hunt-804126` was still late under five draws of six, and the closer probes changed no result, so neither was kept.

**Test.** `scenarios/known-failures/hunt-804126.toml`, expected to fail, and so are `regressions/hunt-1058164` and `hunt-342-shrunk`, where the verdict is given on a link that has, or just had, a round trip of 2 s. The late verdict (`regressions/hunt-1021119.toml`) showed under 3 draws of 40, and none of the tests' ten.

**Found by** review.
