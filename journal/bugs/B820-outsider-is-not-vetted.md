# B820: a revoked device without a client fetched kept messages unvetted

**Found by** reading, and by a tester of the fixes, a model.

**How it showed.** A node woke from a pause, and gave a kept message to a device that had been revoked meanwhile, half a second before it heard its peer.

**Cause.** R7 guarded only the way into a view, and such a device fetches from outside (H10).

**Fix.** A member heeds its requests only once it has vetted it. That costs up to 2 s in every ten of a fetch, while some peer is silent.

**Test.** `AskBeforeTrustTest.aDeviceThatFetchesFromOutsideTheViewIsVettedToo`.
