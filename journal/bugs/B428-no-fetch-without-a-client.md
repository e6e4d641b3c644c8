# B428: a kept message expired beside a node without a client

**How it showed.** The device belonged, ran, and had a link to the holder.

**Cause.** Only members of the view exchanged.

**Fix.** A member offers such a device its kept messages over any link that they already have (H10). Visits were rejected: each costs two views, and counts the device as hearing plain sends. A device that has a link to no member still gets nothing, and receipts name it only once it joins.

**Test.** `StoreFleetTest.aDeviceThatBelongsFetchesItsMessagesWithoutAClientAndIsInNoView`.

**Found by.** The `access` tester, a model.
