# B72: a starved processor makes splits late, and frozen machines end views

**How it showed.** With 30 signing nodes on two cores, 11 of 20 splits were late at 823493d. Machines whose network freezes for 1.5 s have their members put out of the view.

**Cause.** By reading, a young link waits up to three more fades for a verdict. A site [rides out only the freezes that it has lately seen](riding-out-freezes.md).

**Fix.** None yet. Patience for freezes and a split within 5 s pull against each other, and no direction is known that serves both.

**Test.** `scenarios/known-failures/freezing-machines.toml`, expected to fail. No test shows the starved processor, which needs real processes.

**Found by** review.
