# B72: a starved processor makes splits late, and frozen machines end views

**How it showed.** With 30 signing nodes on two cores, 11 of 20 splits were late at 823493d. Machines whose network freezes for 1.5 s have their members put out of the view.

**Cause.** By reading, a young link waits up to three more fades for a verdict. A site [rides out only the freezes that it has lately seen](../riding-out-freezes.md).

**Fix.** None landed. We tried riding out as long an outage as the split's deadline can spare, up to 1.5 s, whether or not freezes have been seen. The scenario then passed all ten draws, and 38 surveyed networks of 60 to 400 ms broke no promise.
But that only moves the limit: with freezes of 2.5 s all ten draws failed as before. It doubles every crash and split on a quick network (1.0 to 2.0 s at 60 ms), and made [B93](B93-bridged-cut.md) late in 31 seeds of 600, against 25. The design is that a cut needs only the fade and a margin, so we did not keep it.
No patience can tell a site's first long freeze from a crash. Nothing was tried for the starved processor.

**Test.** `scenarios/known-failures/freezing-machines.toml`, expected to fail. No test shows the starved processor, which needs real processes.

**Found by** review.
