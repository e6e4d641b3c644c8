# B2187: next week's order was taken for a repeat, with exit 0

**Found by** the model tester of the clients.

**How it showed.** The manual's `--keep 24h --once monday` was run again after a week switched off. `pub` exited with 0, and sent nothing.

**Cause.** A token's life counts only time that an uptime proves, so that no wrong clock shortens it.

**Fix.** That stays, since the node cannot tell a week off from a clock that is a week fast. But if its clock says that the token has run out, and its uptime does not refute that, the answer has `may_have_lapsed`. `pub` then fails, and names the first message's date.

**Test.** `TokensTest.aTokenThatTheClockSaysHasRunOutIsMarkedOnlyIfThatCannotBeRefuted`.
