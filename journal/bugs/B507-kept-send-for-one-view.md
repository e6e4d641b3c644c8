# B507: a kept send for one view is read outside it

**How it showed.** An absent device later read `pub --view --keep`.

**Cause.** `KeptSends` took `view` to bind the live copy alone, which is what the bridge wants of it, and not what the manual promises.

**Fix.** The node refuses the pair. The bridge asks for its weaker meaning by name, as `live:ID`. Keeping a message for one view's members would need a list of recipients for each view, and nobody has asked for that.

**Test.** `KeptIT.aSendForOneViewIsNotKeptUnlessOnlyItsLiveCopyIsMeant`.

**Found by** the `library` tester, a model.
