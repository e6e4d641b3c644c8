# B991: a status calls an old view's list complete

**Found by** the `record` tester's judge. That tester is a model.

**How it showed.** A node woke from a pause of 5 s. Its status said `missing_complete`, without a device that the others had met meanwhile.

**Cause.** The status gave the answer for the last view, whatever had become of that view.

**Fix.** It says so only while the view is open and nothing casts doubt on it: no suspect edge of the tree, no alarm, and no proof that is still sought (O13). Events, which speak of one view, are unchanged.
*Cost:* `status` says that others may be missing during a rekey or a fade too.

**Test.** `StaleListTest`.
