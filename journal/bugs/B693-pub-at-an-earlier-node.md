# B693: `pub` at an earlier node counted a visitor

**How it showed.** The commands were upgraded, and the node still ran the earlier build. `pub` exited with 0 though only a visitor had the message, and named nobody as missing.

**Cause.** Since B479 it reads both from the view. An earlier node says them only in its status.

**Fix.** For such a view the library asks for the status until its list is complete, and uses only an answer about that same view.
*Cost:* four requests a second at such a node while the list is incomplete.

**Test.** `ClientTest.anEarlierNodeIsAskedWhoIsMissingFromItsView`.

**Found by** a tester of the fixes, a model.
