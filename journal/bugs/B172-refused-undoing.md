# B172: an undoing that the node refused was not sent again

**How it showed.** In a simulated group, a busy node refused the message by which a bridge takes back a late value ([B151](B151-backlog-beats-a-later-value.md)). The old value stayed until the next view.

**Cause.** What was refused waited for the next delivery, which in a quiet group never came, and was forgotten when a new round began.

**Fix.** An undoing outlives its round, and whatever was refused is also tried again after a second. That costs a request a second while the node refuses.

**Test.** `ReconciliationTest.norIfTheNodeRefusesTheUndoing`. On real processes a digest that was refused at a heal now goes out once the node has room, and the bridges agree.

**Found by.** Review.
