# B48: a false root keeps a dead member's key in use

**How it showed.** A granted device greets the root as a better tree would. A member at another site then sealed under the old key 600 s after a member had crashed (in a test, at 823493d).

**Cause.** Only the members on the way from a verdict to the root hold their sends. The rest wait for a call, and none comes.

**Fix.** None yet. A lease: hold sends when the whole view has not been confirmed for some seconds.

**Test.** `OpenHolesTest.aFalseRootDoesNotKeepADeadMembersKeyInUse`, expected to fail.

**Found by** review.
