# B2343: a listed root can keep a departed member's key in use (open)

**Found by** a model, from SECURITY.md's own account. It had no row among the defects, and no test.

**How it shows.** The root passes messages on, and ignores all news of a crash. A minute later the members beside it still seal under the dead member's key. None of those sends is confirmed.

**Cause.** News of a verdict reaches other branches only through the root. No fix was tried.

**Test.** `OpenHolesTest.aListedRootThatNeverCallsTheRollDoesNotKeepADeadMembersKeyInUse` is expected to fail.
