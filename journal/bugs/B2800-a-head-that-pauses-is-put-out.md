# B2800: a site's head was put out for a pause of 0.6 s

**Found by** a model, in reading the cost of [B2683](B2683-a-dead-head-is-awaited-by-another-route.md).

**Cause.** That let a site's own verdict on its head cut the parent's wait short.

**Fix.** It is undone: nothing can tell a pause of 0.8 s from a crash at 0.6 s. *Cost:* a busy head's crash takes about 0.2 s longer again.
The manual said that a freeze of over a second puts a machine out. On busy links it is 0.6 s for a member whose parent is in its site, and 0.85 s for a head. Only 0.5 s is promised.

**Test.** `PromptSplitTest.butAShorterPauseEndsNothing`.
