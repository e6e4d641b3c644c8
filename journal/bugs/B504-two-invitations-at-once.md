# B504: two invitations at once leave two links

**How it showed.** Both links worked for 14 of 20 names.

**Cause.** Each command listed the earlier tokens before the other had written its own.

**Fix.** `invite` and `withdraw` hold a lock on a file. The earlier token now goes before the new one is written, so a kill cannot leave both.
*Cost:* an `invite` that fails may have ended the earlier link.

**Test.** `WebCommandIT.anInvitationWaitsForOneThatIsBeingMade`.

**Found by** the `operator` tester, a model.
