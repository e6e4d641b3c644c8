# B167: a node's starved bulk messages hold back its normal ones

**How it showed.** One node was sending a file as `bulk` when five others began floods of `normal` sends. Its own short `normal` sends then waited 14 to 22 s, and another node's 2 s.

**Cause.** A sender's window counted all that it had waiting to be numbered, and bulk is not numbered while higher priorities wait.

**Fix.** Bulk that waits is not counted against the higher priorities.
*Cost:* a sender can have two windows under way.

**Test.** `PendingTest`.

**Found by** a tester.
