# B607: a subscriber was left with a value that had been cleared

**Found by** the `mqtt` tester, a model.

**How it showed.** An alarm was cleared while the bridge was stopped. The stored session got "on", and never the clearing.

**Cause.** A new mirror announces no clearing of a value that it never had.

**Fix.** The bridge remembers which topics had values, and sends their clearings, at QoS 1 or more. To send all clearings would repeat thousands at every restart.

**Test.** `MissedTest.aClearingThatCameWhileTheNodeWasAwayReachesThoseWhoHadTheValue`; `AutosaveTest.aValueThatWasClearedMeanwhileIsClearedForIt`.
