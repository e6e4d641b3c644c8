# B730: an older value returned past one that a revoked device overwrote

**How it showed.** Ana put "open" after a revocation. Bo put "closed" later, and the thief overwrote it. All ended with "open". This came with B416.

**Cause.** Nobody remembered "closed".

**Fix.** Every node notes the time of a value that another author overwrites, and empties a key that is restored to an older one. The later one's author then signs it again. A tester showed that a clearing's payload (B437) needs the same rule.

**Test.** `RevokedAuthorTest.anOlderValueDoesNotReturnPastOneThatAThiefOverwrote` and `aClearingCarriesNothingThatAnHonestDeviceHadClearedSince`.

**Found by.** A tester of the fixes, a model.
