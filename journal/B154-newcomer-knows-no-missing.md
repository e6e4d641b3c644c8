# B154: a member that joins during a split is not told who is missing

**How it showed.** Cho was cut off, and Ana's node restarted. In one view, Ben's `pub` said "reached 2 of 3 members; missing cho", and Ana's
said "reached all 2 members".

**Cause.** Each member works out who is missing from the views that it has had itself (`overlay.Scout`).

**Fix.** Open, and not attempted. The outcome is true of the view. A newcomer would have to be told of the missing with its first one, which
changes a frame.

**Test.** `field.StatusTest.aMemberThatJoinsDuringASplitIsToldWhoIsMissing`, which is expected to fail.

**Found by.** A tester.
