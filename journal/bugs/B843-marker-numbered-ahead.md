# B843: a root could lift a member's hold with a marker that it had numbered beforehand

**Found by** a model, from reading ([attacks on receipts](../attacks-on-receipts.md)).

**How it showed.** The root numbered a member's next marker while all were there, and hid that from it. After a verdict it passed the old proof off as new, and the member sealed under the key of one that had departed.

**Cause.** A marker was only a counter, which anybody can foresee.

**Fix.** The marker of a hold bears eight random bytes (O13). *Cost:* a node of an earlier build counts each in `frames_rejected`. It acknowledges it all the same.

**Test.** `DepartedKeyTest.aMarkerThatWasAcknowledgedAheadOfTimeLiftsNoHold`.
