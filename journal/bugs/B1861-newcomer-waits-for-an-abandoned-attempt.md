# B1861: a newcomer waited 16 s for an attempt that had been abandoned

**How it showed.** In `regressions/hunt-17199` a restarted node had no view until 5 s after the deadline, in 2 of 8 draws.

**Cause.** It had answered a call, which a later one replaced. Only the next call told a child so, and the call for a loss now passes newcomers by (V26). A member that has answered sends no report, so nobody asked for a merge until its attempt expired.

**Fix.** A member declines the old attempt to each child that the new call passes by. No draw of 12 fails now.

**Test.** That trial.
