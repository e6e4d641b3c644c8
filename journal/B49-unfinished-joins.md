# B49: a device that never finishes joining ends views

**How it showed.** A granted device that begins to join and never answers ends everyone's view, until it is revoked. So does an honest joiner that keeps dying: 21 nodes on the simulator made 16 views in 80 s.

**Cause.** A join ends the view before the joiner has shown that it will answer. [The ways that we know](unlisted-devices.md) are older than this entry.

**Fix.** None yet. Have a joiner's answer in hand before the view is ended for it, and make one that has failed wait longer each time.

**Test.** `OpenHolesTest.aDeviceThatNeverFinishesJoiningEndsNoView` and `scenarios/known-failures/joiner-never-finishes.toml`, expected to fail.

**Found by** review.
