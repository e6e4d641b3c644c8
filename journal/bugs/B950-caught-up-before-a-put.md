# B950: `caught_up` came without a value of the first view

**How it showed.** A member stored a value just before a joiner was told its first view. The joiner said `caught_up`, and had the value a moment later.

**Cause.** Each member began the echo when it entered the view, which can be long before the joiner does.

**Fix.** The joiner's first offer names it as an asker. That spreads over the tree, and each member vouches for its records again once it has heard (X6). A join costs up to one more offer each way on each edge, in a group whose store is in use, and `caught_up` comes up to a round trip of the tree later. Members behind an earlier build count by their first echo.

| other option | verdict |
| --- | --- |
| Begin the only echo once all have entered | It deadlocks around an earlier build, and delays kept messages in every view. |
| Learn who has entered from the first echo | That moves only as fast as the records, so a joiner would wait for another's long fetch. |
| Poll every member | A group that starts together would send a number of answers that is the square of its size. |
| Pass on the askers that all of a side have heard of | An intersection never grows around a ring. A union of members does. |

**Test.** `ExchangeTest.aJoinerIsCaughtUpOnlyWithWhatWasPutBeforeItHadEnteredTheView`.

**Found by.** The store's hunt.
