# B23: the last message before a silence got no outcome

**How it showed.** In 2 of about 45,000 random schedules, a message that all had delivered had no outcome two minutes later.

**Cause.** A parent tells a child what is stable only if it has sent it a message from that child's subtree. If the child had the message by another way, the parent skipped it, and never noted that it was awaited.

**Fix.** Whatever is skipped counts as awaited (`Follower.skipTo`). It costs one small note after such a skip.

**Test.** `SpreaderTest.aChildHearsThatItsMessageIsStableThoughItWasNeverSentIt`. The two schedules pass, but other changes have moved them, so only the direct test shows anything.

**Found by** review.
