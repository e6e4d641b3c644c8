# B480: `join` after `visit` did nothing

**Found by** the `library` tester, a model.

**How it showed.** The join succeeded, but the device was not missed, and nothing was kept for it.

**Cause.** The library returned the visit's future, and the socket had no way to end a visit but to leave.

**Fix.** It sends `belong`, and completes the join on the answer. At first that came at once, and a cut just after it still hid the device. So the node now ends the view, and answers with the next, which costs a rekey as any join does.

**Test.** `ClientTest.aJoinAfterAVisitMakesTheDeviceBelong` and `GapsTest.aVisitorCanComeToBelong`.
