# B413: a put with a stamp and another payload was confirmed

**How it showed.** It had `stored` and `stable`, and its payload was nowhere.

**Cause.** `Replica.repeat` compared only stamps.

**Fix.** It also compares the payload, expiry and claim.

**Test.** `StampsTest.aPutWithItsKeysStampIsRefusedUnlessItIsTheSamePut`.

**Found by.** The `store` tester, a model.
