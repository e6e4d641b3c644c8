# B484: `pub --keep` said `unknown` of lines that were on no disk

**Found by** the `clients` tester, a model.

**How it showed.** The node was paused and then killed. Ten lines ended `unknown`, which for a kept message means saved, and none was in its log.

**Cause.** `pub` made up that outcome when the node had not said `saved`.

**Fix.** It prints no outcome for such a line, says on standard error that it may not be saved, and exits with 1.

**Test.** `StaleNewsIT.aKeptSendThatMayBeOnNoDiskIsNotCalledUnknown`.
