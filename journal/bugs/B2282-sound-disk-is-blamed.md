# B2282: a sound disk is blamed, and a hold of 0 lasts 5 s

**Found by** the model tester of the record of requests.

**Symptom.** A put or a kept send behind a held request was refused because "this node's disk is not answering". A repeat with `hold_ms` 0 first waited 5 s there.

**Cause.** `StoreQueue.expire` blamed the disk for every entry without an obstacle of its own, and waited for a token's lookup whatever was ahead of it.

**Fix.** The disk is said not to answer only when it is overdue. A request behind a held one is told that, and with a hold of 0 is refused at once. It costs nothing.

**Test.** `RequestOrderTest.aSoundDiskIsNotBlamedForAnEarlierRequest` and `aHoldOfZeroDoesNotWaitForOne`.
