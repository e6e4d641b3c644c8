# B706: typing in a second tab erased the lasting copy of the first tab's draft

**How it showed.** The draft was gone once the first tab was closed.

**Cause.** A new tab takes over a copy as if its tab had closed.

**Fix.** A tab that is still open writes its copy again.

**Test.** `TypingIT.aDraftOutlastsItsTabThoughAnotherTabWroteOverIt`.

**Found by** a tester of the fixes, a model.
